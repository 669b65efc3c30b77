@import dev.legate.core.proto.Review
@import dev.legate.core.review.Reviews
@import dev.legate.server.web.markdown.Markdown
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewActions
@import dev.legate.server.web.review.ReviewContext
@import java.util.List
@param Page page
@param ReviewContext context
!{Review review = context.review();}
<section class="card" data-editable>
  <div class="card-header">
    <h2 class="grow">Description</h2>
    @if(context.mayEdit())
      <button type="button" class="link-button" data-toggle-edit data-edit-part>Edit review</button>
    @endif
  </div>
  <div class="card-body markdown" data-edit-part>
    @if(review.getDescription().isBlank())
      <p class="muted">No description.</p>
    @else
      ${Markdown.renderComment(review.getDescription(), page.projectUrl(), List.of())}
    @endif
  </div>
  @if(context.mayEdit())
    <div class="card-body stack tight" data-edit-part hidden>
      @template.ui.unreachable(page, context.owner(), "Editing this review")
      @template.ui.form(page = page, action = context.url() + "/edit", layout = "stack", content = @`
        @template.ui.originals(ReviewActions.toFormValues(review))
        <div class="row">
          <label class="field grow">Title <input name="title" value="${review.getTitle()}" required></label>
          <label class="field">Target branch <input name="target" value="${review.getTargetBranch()}" required readonly="${!Reviews.isOpen(review)}"></label>
        </div>
        @template.ui.editor(page = page, label = "Description", name = "description", value = review.getDescription(), buttons = @`
          <button type="button" class="button" data-toggle-edit>Cancel</button>
          <button class="button primary" data-required-site="${context.owner()}" disabled="${!page.isReachable(context.owner())}">Save</button>
        `)
      `)
    </div>
  @endif
</section>
