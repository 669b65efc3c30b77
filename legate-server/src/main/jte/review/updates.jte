@import dev.legate.server.web.review.ReviewContext
@param ReviewContext context
@param long renderedVersion
@template.review.staleNotice(context, renderedVersion)
@template.review.draftBadges(context.draft())
