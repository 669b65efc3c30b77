@import static dev.legate.server.web.page.Formats.formatConstant
@import dev.legate.core.proto.ReviewUser
@import dev.legate.server.auth.Permission
@import dev.legate.server.merge.MergeCheck
@import dev.legate.server.merge.MergeCheck.CountedVote
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.Mark
@param Page page
@param ReviewUser reviewer
@param CountedVote counted
@param boolean editable
!{String login = reviewer.getLogin();}
@template.ui.avatar(login)
<div class="grow">
  <strong>${login}</strong>
  @if(counted != null)
    !{Mark verdict = Mark.of(counted.vote().getVerdict());}
    <div class="small toned ${counted.validity().counts() ? verdict.tone() : "neutral"}">
      @template.ui.icon(verdict.icon()) ${verdict.text()} revision ${counted.vote().getRevision()}
      @if(counted.validity() != MergeCheck.Validity.CURRENT)
        (${formatConstant(counted.validity())})
      @endif
    </div>
    @if(editable)
      <button class="link-button" name="add_reviewers" value="${login}">Ask again</button>
      @if(page.access().has(Permission.ADMIN))
        <input type="hidden" name="vote_of_${reviewer.getId()}" value="${counted.vote().getSummaryId()}">
        <button class="link-button" name="dismiss_voter" value="${reviewer.getId()}" data-confirm="Dismiss the vote of ${login}?">Dismiss vote</button>
      @endif
    @endif
  @endif
</div>
@if(editable && counted == null)
  <button class="link-button" name="remove_reviewer" value="${login}" aria-label="Remove the reviewer ${login}" title="Remove the reviewer">@template.ui.icon("cross")</button>
@endif
