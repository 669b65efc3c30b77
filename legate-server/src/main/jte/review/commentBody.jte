@import dev.legate.server.web.markdown.Markdown
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.CommentActions
@import dev.legate.server.web.review.ThreadView
@import java.util.List
@param Page page
@param String body
@param ThreadView thread
@param String editUrl
@if(!body.isEmpty())
  <div class="markdown" data-edit-part>${Markdown.renderComment(body, page.projectUrl(), thread == null ? List.of() : thread.listReplacedLines(body))}</div>
@endif
@if(editUrl != null)
  <div data-edit-part hidden>
    @template.ui.form(page = page, action = editUrl, content = @`
      @template.ui.originals(CommentActions.toFormValues(body))
      @template.ui.editor(page = page, label = "Edit the comment", value = body, buttons = @`
        <button type="button" class="button" data-toggle-edit>Cancel</button>
        <button class="button primary">Save</button>
      `)
    `)
  </div>
@endif
