@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewContext
@param Page page
@param ReviewContext context
@param long renderedVersion
@template.review.staleNotice(context, renderedVersion)
@template.review.draftBadges(context)
@template.review.summary(page, context)
