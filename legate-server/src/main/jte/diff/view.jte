@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.server.diff.TreeDiff
@import dev.legate.server.web.diff.DiffView
@import dev.legate.server.web.diff.FileView
@import dev.legate.server.web.page.Page
@import gg.jte.Content
@param Page page
@param DiffView diff
@param Content selector = null
@param Content actions = null
!{TreeDiff changes = diff.source().diff();}
<div class="diff-toolbar row">
  ${selector}
  <strong>${formatCount(changes.fileCount(), "file")}</strong>
  @template.diff.lineCounts(changes.additions(), changes.deletions())
  @if(diff.source().overlay().isReview())
    <span class="muted"><span id="viewed-count">${diff.countViewedFiles()}</span> viewed</span>
  @endif
  <div class="segmented push-right" role="group" aria-label="Diff layout">
    <button type="button" data-preference="diff" value="unified" aria-pressed="${String.valueOf(!diff.split())}" data-shortcut="${diff.split() ? "m" : null}">Unified</button>
    <button type="button" data-preference="diff" value="split" aria-pressed="${String.valueOf(diff.split())}" data-shortcut="${diff.split() ? null : "m"}">Split</button>
  </div>
  ${actions}
</div>
@if(changes.truncated())
  <p class="notice warning">Only the first ${formatCount(changes.files().size(), "file")} are shown. Fetch the commits to see the rest.</p>
@endif
@if(changes.files().isEmpty())
  <p class="card empty">No files changed.</p>
@else
  <div class="diff-layout">
    <nav class="file-tree stack tight" aria-label="Changed files">
      <input type="search" data-filter aria-label="Filter files" placeholder="Filter files">
      @template.diff.tree(diff.tree(), diff.source().overlay().viewedPaths())
    </nav>
    <div class="stack">
      @for(FileView file : diff.files().items())
        @template.diff.file(page, file)
      @endfor
      @template.ui.pager(diff.files())
    </div>
  </div>
@endif
