@import static dev.legate.server.web.page.Formats.abbreviateId
@import dev.legate.core.proto.CommitStatus
@import dev.legate.core.proto.Revision
@import dev.legate.core.review.Reviews
@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.review.Mark
@import dev.legate.server.web.review.ReviewContext
@param Page page
@param ReviewContext context
@param Slice<Revision> revisions
@param Slice<CommitInfo> commits
@template.review.layout(page = page, context = context, tab = "revisions", content = @`
  <ul id="revisions" data-follows-review class="card item-list" hidden="${revisions.items().isEmpty()}">
    @for(Revision revision : revisions.items())
      !{int number = revision.getNumber();}
      <li>
        <div class="grow">
          <a class="title-link" href="${context.getFilesUrl(0, number)}">Revision ${number}</a>
          <a class="ref" href="${page.projectUrl()}/commit/${revision.getHeadId()}">${abbreviateId(revision.getHeadId())}</a>
          @if(revision.getImported().getWithheld())
            <span class="badge warning">private at the old host</span>
          @elseif(revision.getImported().getCommitMissing())
            <span class="badge warning" title="${revision.getImported().getCommitId()}">the old host did not have this commit</span>
          @endif
          @template.review.importedVotes(revision)
          @for(CommitStatus status : context.listStatuses(revision.getHeadId()).items())
            <span class="badge ${Mark.of(status).tone()}">${status.getContext()} ${Mark.of(status).text()}</span>
          @endfor
          <div class="muted small">${revision.getUploader().getLogin()} · @template.review.stamp(page, context, revision.getCreated())</div>
        </div>
        <code class="muted">${Reviews.formatRevisionRef(context.number(), number)}</code>
        @if(number > 1)
          <a class="button small" href="${context.getFilesUrl(number - 1, number)}">Compare with revision ${number - 1}</a>
        @endif
      </li>
    @endfor
  </ul>
  <section class="card" hidden="${commits.number() > 1 && commits.items().isEmpty()}">
    <div class="card-header"><h2>Commits of revision ${context.currentRevision()}</h2></div>
    @template.code.commitList(page, commits.items())
  </section>
  @template.ui.pager(commits.hasNext() ? commits : revisions)
`)
