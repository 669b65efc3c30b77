@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.core.proto.ReviewDraft
@import dev.legate.core.proto.Verdict
@import dev.legate.server.web.review.ReviewContext
@param ReviewContext context
!{ReviewDraft draft = context.draft();}
<span id="draft-badges" class="transparent" data-live="${context.getUpdatesUrl()}">
  @if(draft.getCommentsCount() > 0)
    <span class="badge warning">${formatCount(draft.getCommentsCount(), "draft")}</span>
  @endif
  @if(draft.getVerdict() != Verdict.NO_VERDICT)
    <span class="badge warning">unsent vote</span>
  @elseif(context.hasPendingVote())
    <span class="badge warning">pending vote</span>
  @endif
</span>
