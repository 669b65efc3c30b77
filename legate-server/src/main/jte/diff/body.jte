@import static dev.legate.server.web.page.Formats.formatBytes
@import static dev.legate.server.web.page.Formats.formatDuration
@import dev.legate.server.diff.CommitRange
@import dev.legate.server.diff.DiffService
@import dev.legate.server.diff.FileChange
@import dev.legate.server.diff.FileDiff
@import dev.legate.server.web.diff.FileView
@import dev.legate.server.web.page.ImageTypes
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import org.eclipse.jgit.diff.DiffEntry.ChangeType
@param Page page
@param FileView file
!{FileChange change = file.diff().change();}
!{CommitRange commits = file.source().commits();}
<div class="annotation">@template.ui.pager(file.annotations().page(), "threads")</div>
@if(ImageTypes.isImage(change.newPath()))
  <div class="image-preview">
    @if(change.type() != ChangeType.ADD)
      <figure class="danger">
        <figcaption class="caption">Before</figcaption>
        <img loading="lazy" alt="Old version of ${change.oldPath()}" src="${Urls.toPath(page.access().project(), "raw", commits.base().name(), change.oldPath())}">
      </figure>
    @endif
    @if(change.type() != ChangeType.DELETE)
      <figure class="success">
        <figcaption class="caption">After</figcaption>
        <img loading="lazy" alt="New version of ${change.newPath()}" src="${Urls.toPath(page.access().project(), "raw", commits.head().name(), change.newPath())}">
      </figure>
    @endif
  </div>
@elseif(file.diff().content() == FileDiff.Content.BINARY)
  <p class="empty">Binary file.</p>
@elseif(file.diff().content() == FileDiff.Content.TOO_LARGE)
  <p class="empty">Too large to compare here. The limits are ${formatBytes(DiffService.MAX_FILE_BYTES)} for a file, and ${formatBytes(DiffService.MAX_TOTAL_BYTES)} or ${formatDuration(DiffService.TIMEOUT)} for all files.</p>
@elseif(file.blocks().isEmpty())
  <p class="empty">Empty file.</p>
@endif
@if(!file.blocks().isEmpty())
  <table class="source ${file.split() ? "split" : ""}">
    <colgroup><col class="number-column">@if(file.split())<col>@endif<col class="number-column"><col></colgroup>
    @template.diff.blocks(file)
  </table>
@endif
