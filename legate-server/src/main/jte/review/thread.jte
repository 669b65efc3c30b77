@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.core.proto.Comment
@import dev.legate.core.proto.CommentAnchor
@import dev.legate.core.proto.NewComment
@import dev.legate.server.diff.DiffLine
@import dev.legate.server.web.diff.DiffCell
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.ReviewContext
@import dev.legate.server.web.review.ThreadView
@import java.util.List
@param Page page
@param ReviewContext context
@param ThreadView thread
@param List<Comment> comments
@param boolean withExcerpt
!{CommentAnchor anchor = thread.anchor();}
!{String url = context.getThreadUrl(thread);}
<%-- Gerrit keeps the general text of a review in a thread on this path, which is usually resolved. --%>
!{boolean isOpen = !thread.resolved() || !thread.drafts().isEmpty() || anchor.getPath().equals("/PATCHSET_LEVEL");}
<details id="${thread.elementId()}" class="card thread" open="${isOpen}" data-open="${isOpen}">
  <summary class="card-header">
    @if(withExcerpt)
      <code class="file-path">${anchor.getPath()}</code>
    @endif
    <span class="muted small grow">
      @if(anchor.getLine() == 0)
        Whole file
      @elseif(anchor.getStartLine() == anchor.getLine())
        Line ${anchor.getLine()}
      @else
        Lines ${anchor.getStartLine()} to ${anchor.getLine()}
      @endif
      · revision ${anchor.getRevision()}
    </span>
    @if(thread.location().outdated())
      <span class="badge neutral" title="These lines differ in the displayed revision.">outdated</span>
    @endif
    @if(thread.resolved())
      <span class="badge success">@template.ui.icon("check") resolved · ${formatCount(thread.comments().size(), "comment")}</span>
    @endif
  </summary>
  @if(withExcerpt && !thread.listExcerpt().isEmpty())
    <table class="source" data-path="${anchor.getPath()}">
      <colgroup><col class="number-column"><col class="number-column"><col></colgroup>
      <tbody data-highlight>
      @for(DiffLine line : thread.listExcerpt())
        <tr>@template.diff.cells(new DiffCell(line, false), line.oldNumber(), line.newNumber(), false)</tr>
      @endfor
      </tbody>
    </table>
  @endif
  @for(Comment comment : comments)
    @template.review.comment(page, context, comment, thread)
    @if(comments.size() < thread.comments().size() && comment.equals(comments.getFirst()) && !page.path().equalsIgnoreCase(url))
      <p class="card-footer"><a href="${url}">Show the whole thread, with ${formatCount(thread.comments().size() - comments.size(), "more comment")}</a></p>
    @endif
  @endfor
  @for(NewComment draft : thread.drafts())
    !{String draftUrl = context.url() + "/drafts/" + draft.getDraftId();}
    <article id="draft-${draft.getDraftId()}" class="comment draft" data-editable>
      <header class="row">
        @template.ui.avatar(page.user().login())
        <strong>${page.user().login()}</strong>
        <span class="badge warning">draft</span>
        <span class="muted small">Only you see it until you publish your review.</span>
        <div class="push-right" data-edit-part>
          @template.ui.form(page = page, action = draftUrl + "/delete", layout = "row", content = @`
            <button type="button" class="link-button" data-toggle-edit>Edit</button>
            <button class="link-button" data-confirm="Delete this draft?">Delete</button>
          `)
        </div>
      </header>
      @template.review.commentBody(page, draft.getBody(), thread, draftUrl)
    </article>
  @endfor
  @if(thread.id() != 0)
    !{int commentCount = context.reviews().countThreadComments(context.number(), thread.id());}
    <div class="card-footer row">
      <details class="disclosure">
        <summary class="button small">Reply</summary>
        @template.ui.form(page = page, action = url, content = @`
          <input type="hidden" name="seen_comment_count" value="${commentCount}">
          @template.ui.editor(page = page, label = "Write a reply", buttons = @`
            @if(!thread.resolved())
              <label class="choice"><input type="checkbox" name="resolved" value="true">Resolve the thread</label>
            @endif
            <button class="button">Reply now</button>
            <button class="button primary" name="draft">Save draft</button>
          `)
        `)
      </details>
      @template.ui.form(page = page, action = url + "/resolve", content = @`
        <input type="hidden" name="seen_comment_count" value="${commentCount}">
        <button class="button small" name="resolved" value="${String.valueOf(!thread.resolved())}">${thread.resolved() ? "Unresolve" : "Resolve"}</button>
      `)
      @if(withExcerpt)
        <a class="small push-right" href="${Urls.addParameter(context.getFilesUrl(0, anchor.getRevision()), "path", anchor.getPath())}#${thread.elementId()}">Show in the diff</a>
      @endif
    </div>
  @endif
</details>
