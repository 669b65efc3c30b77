@import static dev.legate.server.web.page.Formats.formatConstant
@import static dev.legate.server.web.page.Formats.formatCount
@import static dev.legate.server.web.page.Formats.formatSentence
@import dev.legate.core.proto.AutoMerge
@import dev.legate.core.proto.Review
@import dev.legate.core.proto.ReviewUser
@import dev.legate.core.review.merge.MergeBlocker
@import dev.legate.core.review.Reviews
@import dev.legate.server.auth.Permission
@import dev.legate.server.merge.MergeCheck
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.Mark
@import dev.legate.server.web.review.MergeView
@import dev.legate.server.web.review.ReviewContext
@import java.util.List
@param Page page
@param ReviewContext context
@param MergeView merge
!{Review review = context.review();}
!{MergeCheck check = merge.check();}
!{Mark state = check == null ? Mark.of(review) : check.isMergeable() ? new Mark("check", "success", "Ready to merge") : check.waitsOnlyForStack() ? new Mark("lock", "warning", "Merges only after the reviews below it") : new Mark("lock", "warning", "Cannot merge yet");}
!{List<Long> unresolved = merge.unresolvedThreadIds();}
!{String liveUrl = context.url() + "/merge-box?revision=" + merge.shownRevision();}
<section id="merge" class="card merge-box">
  <div id="merge-state" class="card-header ${state.tone()}" data-live="${liveUrl}">@template.ui.icon(state.icon()) <h2>${state.text()}</h2></div>
  <ul id="merge-checks" class="item-list compact" data-live="${liveUrl}">
    @if(check == null)
      <li>${state.text()} by ${review.getClosedBy().getLogin()} @template.review.stamp(page, context, review.getClosed())</li>
    @else
      !{String failure = context.findAutoMergeFailure().orElse("");}
      @if(!failure.isEmpty())
        <li id="auto-merge-failure"><span class="toned danger">@template.ui.icon("cross")</span><span class="grow">Merge when ready failed: ${failure}</span></li>
      @endif
      @for(MergeBlocker blocker : check.blockers())
        <li><span class="toned warning">@template.ui.icon("warning")</span><span class="grow">${MergeView.describeBlocker(blocker, !context.reviews().listAutoMerges(review).isEmpty())}</span></li>
      @endfor
      @for(String notice : check.notices())
        <li><span class="toned warning">@template.ui.icon("warning")</span><span class="grow">${formatSentence(notice)}</span></li>
      @endfor
      @if(check.tally().getApproversCount() > 0)
        <li>
          <span class="toned success">@template.ui.icon("check")</span>
          <span class="grow">Approved by ${String.join(", ", check.tally().getApproversList().stream().map(ReviewUser::getLogin).toList())}</span>
        </li>
      @endif
    @endif
    !{String queuedId = context.findQueuedCommitId().orElse("");}
    @if(!queuedId.isEmpty())
      @template.review.statuses(page, context, queuedId, " in the merge queue")
    @endif
    !{String qualifier = check != null && check.rule().getMergeQueue() ? " on revision " + context.currentRevision() + " alone" : "";}
    @template.review.statuses(page, context, Reviews.getHeadId(review), qualifier)
    @if(!unresolved.isEmpty())
      <li><span class="muted">@template.ui.icon("comment")</span><a href="#thread-${unresolved.getFirst()}">${formatCount(unresolved.size(), "unresolved thread")}</a></li>
    @endif
    @for(AutoMerge autoMerge : context.reviews().listAutoMerges(review))
      <li>
        <span class="toned info">@template.ui.icon("clock")</span>
        <span class="grow">Not merged yet: ${autoMerge.getUser().getLogin()} asked to ${formatConstant(autoMerge.getOptions().getMethod())} revision ${autoMerge.getRevision()} when it is ready. A new revision cancels this.</span>
        @if(context.mayEdit())
          @template.ui.form(page = page, action = context.url() + "/auto-merge/cancel", content = @`<button class="button small">Cancel request</button>`)
        @endif
      </li>
    @endfor
  </ul>
  @if(check != null && page.access().has(Permission.WRITE))
    <div class="card-footer">@template.review.mergeForm(page, context, check, merge.shownRevision(), liveUrl)</div>
  @endif
</section>
