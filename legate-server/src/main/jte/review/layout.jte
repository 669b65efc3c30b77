@import static dev.legate.server.web.page.Formats.formatCurrent
@import dev.legate.core.proto.Review
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ChangeTokens
@import dev.legate.server.web.review.ReviewContext
@import gg.jte.Content
@param Page page
@param ReviewContext context
@param String tab
@param Content actions = null
@param Content content
!{Review review = context.review();}
@template.layout.project(page = page, title = review.getTitle() + " #" + review.getNumber(), tab = "reviews", width = tab.equals("files") ? "wide" : null, content = @`
  <div class="stack tight" data-change-token="${ChangeTokens.hashReview(context)}" data-change-token-url="${context.url()}/change-token">
    <div class="row">
      <h1 class="grow">${review.getTitle()} <span class="review-number">#${review.getNumber()}</span></h1>
      ${actions}
    </div>
    @template.review.summary(page, context)
  </div>
  <nav class="tabs" aria-label="Review">
    <a href="${context.url()}" data-shortcut="g c" aria-current="${formatCurrent(tab.equals("conversation"))}">@template.ui.icon("comment") Conversation</a>
    <a href="${context.url()}/files" data-shortcut="g f" aria-current="${formatCurrent(tab.equals("files"))}">@template.ui.icon("file") Files</a>
    <a href="${context.url()}/commits" aria-current="${formatCurrent(tab.equals("revisions"))}">@template.ui.icon("commit") Revisions <span class="badge neutral">${context.currentRevision()}</span></a>
  </nav>
  @template.review.staleNotice(context, review.getVersion())
  <div id="orphaned-text" class="transparent" data-review-url="${context.url()}"></div>
  ${content}
`)
