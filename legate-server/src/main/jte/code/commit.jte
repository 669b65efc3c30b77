@import static dev.legate.server.web.page.Formats.abbreviateId
@import dev.legate.core.proto.Project
@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.web.diff.DiffView
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import java.util.List
@import org.eclipse.jgit.lib.ObjectId
@param Page page
@param CommitInfo commit
@param List<Integer> reviewNumbers
@param DiffView diff
!{Project project = page.access().project();}
@template.layout.project(page = page, title = commit.subject(), tab = "code", width = "wide", content = @`
  <div class="row">
    <h1 class="grow">${commit.subject()}</h1>
    <a class="button" href="${page.projectUrl()}/tree/${commit.id().name()}">Browse files</a>
  </div>
  <div class="card card-body stack">
    @if(!commit.body().isEmpty())
      <pre class="preformatted">${commit.body()}</pre>
    @endif
    <div class="row">
      @template.ui.avatar(commit.author().name())
      <p class="grow">
        <strong title="${commit.author().email()}">${commit.author().name()}</strong>
        <span class="muted">
          authored @template.ui.time(commit.author().time())
          @if(!commit.committer().equals(commit.author()))
            · ${commit.committer().name()} committed @template.ui.time(commit.committer().time())
          @endif
        </span>
      </p>
      @for(int number : reviewNumbers)
        <a class="badge accent" href="${Urls.toReview(project, number)}">review #${number}</a>
      @endfor
      @for(ObjectId parentId : commit.parentIds())
        <a class="ref" href="${Urls.toCommit(project, parentId)}">parent ${abbreviateId(parentId.name())}</a>
      @endfor
      <code class="muted preformatted">${commit.id().name()}</code>
    </div>
  </div>
  @template.diff.view(page = page, diff = diff)
`)
