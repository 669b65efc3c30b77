@import dev.legate.core.imports.ImportView
@import dev.legate.core.proto.ImportState
@import dev.legate.core.proto.Revision
@import dev.legate.server.web.review.ReviewContext
@param ReviewContext context
!{ImportState state = new ImportView(context.snapshot().project()).findState(context.number()).orElse(null);}
@if(state != null)
  <section id="imported" class="stack tight">
    <h2 class="caption">Imported</h2>
    @if(context.review().getCurrentRevision().getImported().getWithheld())
      <p class="notice warning">The commits and comments are withheld while the change is private at the old host.</p>
    @elseif(context.review().getCurrentRevision().getImported().getCommitMissing())
      <p class="notice warning">The old host did not have the commit of revision ${context.currentRevision()}.</p>
    @endif
    @for(Revision revision : context.reviews().listLatestRevisions(context.number(), 20).stream().filter(found -> found.getImported().getVotesCount() > 0).limit(3).toList())
      <div class="row"><span class="muted small">Revision ${revision.getNumber()}</span> @template.review.importedVotes(revision)</div>
    @endfor
    <p class="muted small">Approvals from the old host do not count.</p>
    @if(!state.getUrl().isEmpty())
      <a class="small" href="${state.getUrl()}" rel="nofollow noreferrer">Show at the old host</a>
    @endif
  </section>
@endif
