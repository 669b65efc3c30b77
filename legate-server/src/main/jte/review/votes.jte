@import dev.legate.core.proto.Vote
@import dev.legate.server.web.review.Mark
@import java.util.List
@param List<Vote> votes
@for(Vote vote : votes)
  <span class="badge ${Mark.of(vote.getVerdict()).tone()}">@template.review.stateIcon(Mark.of(vote.getVerdict())) ${vote.getUser().getLogin()}</span>
@endfor
