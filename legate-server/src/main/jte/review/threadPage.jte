@import dev.legate.core.proto.Comment
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.review.ReviewContext
@import dev.legate.server.web.review.ThreadView
@param Page page
@param ReviewContext context
@param ThreadView thread
@param Slice<Comment> comments
@template.review.layout(page = page, context = context, tab = "thread", actions = @`@template.review.publish(page, context, context.currentRevision())`, content = @`
  @template.ui.pager(comments, "comments")
  <div id="${thread.regionId()}" data-region data-follows-review>@template.review.thread(page, context, thread, comments.items(), true)</div>
`)
