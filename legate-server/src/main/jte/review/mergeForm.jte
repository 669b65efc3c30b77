@import dev.legate.core.review.merge.ReviewStack
@import static dev.legate.server.web.page.Formats.formatConstant
@import static dev.legate.server.web.page.Formats.formatCount
@import static dev.legate.server.web.page.Formats.formatSentence
@import dev.legate.core.proto.MergeMethod
@import dev.legate.core.proto.Review
@import dev.legate.core.review.merge.MergeBlocker
@import dev.legate.core.review.Reviews
@import dev.legate.server.merge.MergeCheck
@import dev.legate.server.merge.MergeMethods
@import dev.legate.server.merge.MergeService
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewContext
@import java.util.List
@param Page page
@param ReviewContext context
@param MergeCheck check
@param int shownRevision
@param String liveUrl
!{Review review = context.review();}
!{List<Review> dependencies = new ReviewStack(context.reviews()).listOpenDependencies(review);}
@template.ui.form(page = page, action = context.url() + "/merge", layout = "row", content = @`
  <input type="hidden" name="expected_head" value="${Reviews.getHeadId(review)}">
  <input type="hidden" name="expected_revision" value="${context.currentRevision()}">
  <input type="hidden" name="expected_stack" value="${MergeService.describeStack(dependencies)}">
  <span id="merge-buttons" class="transparent" data-live="${liveUrl}">
    @if(shownRevision != context.currentRevision())
      <a class="button" href="${context.getFilesUrl(shownRevision, context.currentRevision())}">See revision ${context.currentRevision()} before merging</a>
    @else
      @if(check.waitsOnlyForStack())
        <button class="button primary" formaction="${context.url()}/merge-stack">@template.ui.icon("merge") Merge ${formatCount(dependencies.size() + 1, "review")} in order</button>
      @else
        <button class="button primary" disabled="${!check.isMergeable()}">@template.ui.icon("merge") Merge</button>
      @endif
      @if(check.hasBlocker(MergeBlocker.Kind.BEHIND))
        <button class="button" formaction="${context.url()}/update-branch">Update from ${review.getTargetBranch()}</button>
      @endif
      @if(!check.isMergeable() && context.reviews().listAutoMerges(review).isEmpty())
        <button class="button" formaction="${context.url()}/auto-merge">Merge when ready</button>
      @endif
    @endif
  </span>
  <select name="merge_method" aria-label="Merge method">
    @for(var method : MergeMethods.listAllowed(page.access().project(), check.rule()))
      <option value="${formatConstant(method)}">${method == MergeMethod.MERGE ? "Merge commit" : formatSentence(formatConstant(method))}</option>
    @endfor
  </select>
  @if(Reviews.followsBranch(review))
    <label class="choice"><input type="checkbox" name="delete_source_branch" value="true" checked="${review.getDeleteSourceBranch()}">Delete the branch</label>
  @endif
  <details class="disclosure push-right" data-keep-text>
    <summary class="link-button">Edit commit message</summary>
    <div class="stack tight">
      <input name="commit_title" aria-label="Commit title" placeholder="Default title">
      <textarea name="commit_message" aria-label="Commit message" placeholder="Default message"></textarea>
    </div>
  </details>
`)
