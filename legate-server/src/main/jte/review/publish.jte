@import dev.legate.core.proto.ReviewDraft
@import dev.legate.core.proto.Verdict
@import dev.legate.core.review.Reviews
@import dev.legate.server.auth.Permission
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewContext
@param Page page
@param ReviewContext context
@param int revision
!{ReviewDraft draft = context.draft();}
!{boolean mayVote = Reviews.isOpen(context.review()) && page.access().has(Permission.WRITE) && !context.isCurrentUser(context.review().getAuthor());}
!{Verdict savedVerdict = draft.getRevision() == revision ? draft.getVerdict() : Verdict.NO_VERDICT;}
<details class="menu">
  <summary id="review-menu" class="button primary" data-shortcut="a">
    Review
    @template.review.draftBadges(context)
    @template.ui.icon("chevron")
  </summary>
  <div class="menu-panel form">
    @template.ui.form(page = page, action = context.url() + "/drafts/publish", layout = "stack tight", content = @`
      <h2>Review revision ${revision}</h2>
      <input type="hidden" name="revision" value="${revision}">
      <input type="hidden" name="head" value="${context.reviews().getRevision(context.review(), revision).getHeadId()}">
      @if(mayVote && revision == context.currentRevision())
        <input type="hidden" name="target_tip" value="${context.snapshot().project().refs().getObjectId(Reviews.getTargetRef(context.review()))}">
      @endif
      @if(mayVote)
        <div role="radiogroup" aria-label="Vote" data-scope="${revision}">
          <label class="choice"><input type="radio" name="verdict" value="no_verdict" checked="${savedVerdict == Verdict.NO_VERDICT}">No vote</label>
          <label class="choice"><input type="radio" name="verdict" value="approve" checked="${savedVerdict == Verdict.APPROVE}">Approve</label>
          <label class="choice"><input type="radio" name="verdict" value="request_changes" checked="${savedVerdict == Verdict.REQUEST_CHANGES}">Request changes</label>
        </div>
        <p class="notice warning" data-if-unreachable="${context.owner()}" hidden="${page.isReachable(context.owner())}">${context.owner()} owns this review and is unreachable. Your vote counts here now, and there when the link returns.</p>
      @endif
      @template.ui.editor(page = page, label = "Summary", value = draft.getBody(), buttons = @`
        <button class="button primary" data-publishes="${context.url()}">Publish review</button>
        <button class="button" formaction="${context.url()}/drafts/discard" data-confirm="Discard all your drafts on this review?">Discard drafts</button>
      `)
    `)
  </div>
</details>
