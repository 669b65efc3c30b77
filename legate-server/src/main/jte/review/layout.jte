@import static dev.legate.server.web.page.Formats.abbreviateId
@import static dev.legate.server.web.page.Formats.formatCurrent
@import dev.legate.core.proto.Review
@import dev.legate.core.review.Reviews
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.Mark
@import dev.legate.server.web.review.ReviewContext
@import gg.jte.Content
@param Page page
@param ReviewContext context
@param String tab
@param Content actions = null
@param Content content
!{Review review = context.review();}
!{Mark state = Mark.of(review);}
@template.layout.project(page = page, title = review.getTitle() + " #" + review.getNumber(), tab = "reviews", width = tab.equals("files") ? "wide" : null, content = @`
  <div class="stack tight">
    <div class="row">
      <h1 class="grow">${review.getTitle()} <span class="review-number">#${review.getNumber()}</span></h1>
      ${actions}
    </div>
    <div class="row muted">
      <span id="review-state" class="badge large ${state.tone()}">@template.ui.icon(state.icon()) ${state.text()}</span>
      <strong>${review.getAuthor().getLogin()}</strong>
      <span class="ref">${review.getSourceBranch().isEmpty() ? abbreviateId(Reviews.getHeadId(review)) : review.getSourceBranch()}</span>
      into
      <a class="ref" href="${Urls.toPath(page.access().project(), "tree", review.getTargetBranch(), "")}">${review.getTargetBranch()}</a>
      <span>· owned by <span class="site">${context.owner()}</span></span>
      @template.ui.finality(page, context.isFinal(review.getUpdated()), review.getUpdated().getSequence())
    </div>
  </div>
  <nav class="tabs" aria-label="Review">
    <a href="${context.url()}" data-shortcut="g c" aria-current="${formatCurrent(tab.equals("conversation"))}">@template.ui.icon("comment") Conversation</a>
    <a href="${context.url()}/files" data-shortcut="g f" aria-current="${formatCurrent(tab.equals("files"))}">@template.ui.icon("file") Files</a>
    <a href="${context.url()}/commits" aria-current="${formatCurrent(tab.equals("revisions"))}">@template.ui.icon("commit") Revisions <span class="badge neutral">${context.currentRevision()}</span></a>
  </nav>
  @template.review.staleNotice(context, review.getVersion())
  ${content}
`)
