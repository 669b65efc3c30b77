@import static dev.legate.server.web.page.Formats.abbreviateId
@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.core.proto.Review
@import dev.legate.core.review.Reviews
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.Mark
@import dev.legate.server.web.review.ReviewContext
@param Page page
@param ReviewContext context
!{Review review = context.review();}
!{Mark state = Mark.of(review);}
<div id="review-summary" class="row muted" data-live="${context.getUpdatesUrl()}">
  <span id="review-state" class="badge large ${state.tone()}">@template.ui.icon(state.icon()) ${state.text()}</span>
  <strong>${review.getAuthor().getLogin()}</strong>
  <span class="ref">${review.getSourceBranch().isEmpty() ? abbreviateId(Reviews.getHeadId(review)) : review.getSourceBranch()}</span>
  into
  <a class="ref" href="${Urls.toPath(page.access().project(), "tree", review.getTargetBranch(), "")}">${review.getTargetBranch()}</a>
  @if(context.countComments() > 0)
    <span id="comment-count">· ${formatCount(context.countComments(), "comment")}</span>
  @endif
  <span>· owned by <span class="site">${context.owner()}</span></span>
  @template.ui.finality(page, context.isFinal(review.getUpdated()), review.getUpdated().getSequence())
</div>
