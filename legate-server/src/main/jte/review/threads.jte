@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewContext
@import dev.legate.server.web.review.ThreadView
@import java.util.List
@param Page page
@param ReviewContext context
@param List<ThreadView> threads
@for(ThreadView thread : threads)
  @template.review.thread(page, context, thread, thread.listPreview(), false)
@endfor
