@import dev.legate.core.proto.Review
@import dev.legate.core.proto.Verdict
@import dev.legate.core.proto.Vote
@import dev.legate.server.web.review.Mark
@param Review review
@for(Vote vote : review.getVotesList())
  @if(vote.getVerdict() == Verdict.REQUEST_CHANGES || vote.getRevision() == review.getCurrentRevision().getNumber())
    <span class="badge ${Mark.of(vote.getVerdict()).tone()}">@template.review.stateIcon(Mark.of(vote.getVerdict())) ${vote.getUser().getLogin()}</span>
  @endif
@endfor
