@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewContext
@import java.util.List
@param Page page
@param ReviewContext context
@param List<String> targets
<%-- The action identifies the stored text. A deleted thread still takes replies. --%>
@for(String target : targets)
  !{boolean isReply = target.startsWith("threads/");}
  <form method="post" action="${context.url()}/${target}" class="card card-body stack tight">
    <p class="notice warning">${isReply ? "The thread to which you were replying was deleted. Your reply can start it again." : "The comment that you were editing was deleted or published. You can send your text as a new comment."}</p>
    @template.ui.editor(page = page, label = "Your unsent text", buttons = @`
      <button type="button" class="button" data-cancel-comment>Discard</button>
      <button class="button primary" formaction="${isReply ? null : context.url() + "/comments"}">${isReply ? "Send reply" : "Send as a comment"}</button>
    `)
  </form>
@endfor
