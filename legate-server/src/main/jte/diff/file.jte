@import dev.legate.server.diff.FileChange
@import dev.legate.server.diff.FileDiff
@import dev.legate.server.web.diff.FileView
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import org.eclipse.jgit.diff.DiffEntry.ChangeType
@import org.eclipse.jgit.lib.FileMode
@param Page page
@param FileView file
!{FileDiff diff = file.diff();}
!{FileChange change = diff.change();}
!{boolean collapsed = file.isViewed() && file.lazy();}
<section id="${file.id()}" class="card file ${collapsed ? "collapsed" : ""}" data-commentable="${file.source().overlay().isReview()}" data-path="${diff.path()}" data-source="${file.fragmentUrl()}" data-threads-version="${file.getThreadsVersion()}">
  <div class="card-header">
    <button type="button" class="link-button" data-toggle-file aria-label="Show or hide the file" aria-expanded="${String.valueOf(!collapsed)}">@template.ui.icon("chevron")</button>
    <div class="row grow">
      @if(!change.oldPath().equals(diff.path()))
        <code class="muted">${change.oldPath()} →</code>
      @endif
      <code class="file-path">${diff.path()}</code>
      @if(change.type() == ChangeType.ADD)
        <span class="badge success">added</span>
      @elseif(change.type() == ChangeType.DELETE)
        <span class="badge danger">deleted</span>
      @elseif(change.type() != ChangeType.MODIFY)
        <span class="badge info">${change.type() == ChangeType.COPY ? "copied" : "renamed"}</span>
      @endif
      @if(change.changesMode())
        <span class="badge warning">mode ${change.oldMode().toString()} → ${change.newMode().toString()}</span>
      @elseif(change.type() == ChangeType.ADD && change.newMode() != FileMode.REGULAR_FILE)
        <span class="badge neutral">mode ${change.newMode().toString()}</span>
      @endif
      @if(diff.againstBase())
        <span class="badge warning" title="The new revision does not keep all that the target changed in this file.">compared with the base</span>
      @endif
      <span class="badge accent" data-has-threads hidden="${!file.lazy() || file.getThreadsVersion().isEmpty()}">has comments</span>
      @if(!diff.edits().isEmpty())
        @template.diff.lineCounts(diff.additions(), diff.deletions())
      @endif
    </div>
    @if(change.type() != ChangeType.DELETE && change.newMode() != FileMode.GITLINK)
      <a class="link-button" href="${Urls.toPath(page.access().project(), "blob", file.source().commits().head().name(), diff.path())}" aria-label="View the file" title="View the file">@template.ui.icon("file")</a>
    @endif
    @if(file.source().overlay().isReview())
      <button type="button" class="link-button" data-comment-on-file aria-label="Comment on the file" title="Comment on the file">@template.ui.icon("comment")</button>
      <label class="row small muted"><input type="checkbox" autocomplete="off" data-viewed-url="${file.source().overlay().viewedUrl()}" checked="${file.isViewed()}">Viewed</label>
    @endif
  </div>
  <div id="${file.formatRegionId(false, 0)}" class="annotation" data-region>${file.findFileAnnotation()}</div>
  <div class="file-body" data-lazy="${file.lazy()}">
    @if(file.lazy())
      <p class="empty"><a href="${file.pageUrl()}">Load this file</a></p>
    @else
      @template.diff.body(page, file)
    @endif
  </div>
</section>
