@import dev.legate.core.proto.ImportedVote
@import dev.legate.core.proto.Revision
@import dev.legate.server.web.review.Mark
@param Revision revision
@for(ImportedVote vote : revision.getImported().getVotesList())
  <span class="badge ${Mark.of(vote.getVerdict()).tone()}">${vote.getUser().getLogin()}: ${vote.getText()}</span>
@endfor
