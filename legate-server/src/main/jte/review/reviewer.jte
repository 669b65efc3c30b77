@import static dev.legate.server.web.page.Formats.formatConstant
@import dev.legate.core.proto.ReviewUser
@import dev.legate.server.auth.Permission
@import dev.legate.server.merge.MergeCheck
@import dev.legate.server.merge.MergeCheck.CountedVote
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.Mark
@param Page page
@param String editUrl
@param ReviewUser reviewer
@param CountedVote counted
@param boolean editable
!{String login = reviewer.getLogin();}
!{boolean hasAccount = reviewer.getId() != 0;}
<div id="reviewer-${hasAccount ? String.valueOf(reviewer.getId()) : login}" class="row">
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
        <div class="row">
          @if(hasAccount)
            @template.ui.form(page = page, action = editUrl, content = @`<button class="link-button" name="add_reviewers" value="${login}">Ask again</button>`)
          @endif
          @if(page.access().has(Permission.ADMIN))
            <details id="dismiss-${counted.vote().getSummaryId()}" class="disclosure">
              <summary class="link-button">Dismiss vote</summary>
              @template.ui.form(page = page, action = editUrl, layout = "row", content = @`
                <input type="hidden" data-key name="dismiss_vote" value="${counted.vote().getSummaryId()}">
                <input class="grow" name="dismissal_message" data-keep-text aria-label="Why dismiss the vote of ${login}?" placeholder="Reason">
                <button class="button danger">Dismiss</button>
              `)
            </details>
          @endif
        </div>
      @endif
    @endif
  </div>
  @if(editable && counted == null)
    @template.ui.form(page = page, action = editUrl, content = @`
      <button class="link-button" name="remove_reviewer" value="${login}" aria-label="Remove the reviewer ${login}" title="Remove the reviewer">@template.ui.icon("cross")</button>
    `)
  @endif
</div>
