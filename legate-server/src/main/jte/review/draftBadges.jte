@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.core.proto.ReviewDraft
@import dev.legate.core.proto.Verdict
@param ReviewDraft draft
<span id="draft-badges" class="transparent">
  @if(draft.getCommentsCount() > 0)
    <span class="badge warning">${formatCount(draft.getCommentsCount(), "draft")}</span>
  @endif
  @if(draft.getVerdict() != Verdict.NO_VERDICT)
    <span class="badge warning">unsent vote</span>
  @endif
</span>
