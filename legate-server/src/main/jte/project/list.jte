@import dev.legate.core.proto.Project
@import dev.legate.core.proto.SubscriptionMode
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.page.Urls
@param Page page
@param Slice<Project> projects
@template.layout.document(page = page, title = "Projects", content = @`
  <div class="row">
    <h1 class="grow">Projects</h1>
    <form><input type="search" name="q" value="${page.getParameter("q")}" aria-label="Find a project" placeholder="Find a project"></form>
    @if(page.user().isSiteAdmin())
      <a class="button" href="/-/deleted-projects">Deleted projects</a>
    @endif
    <a class="button primary" href="/new">New project</a>
  </div>
  <ul class="card item-list">
    @for(Project project : projects.items())
      <li>
        @template.ui.avatar(project.getName())
        <div class="grow">
          <a class="title-link" href="${Urls.toProject(project)}">${project.getOwnerLogin()}/${project.getName()}</a>
          <div class="muted">${project.getDescription()}</div>
        </div>
        @if(page.getSubscriptionMode(project) == SubscriptionMode.UNSUBSCRIBED)
          <span class="badge ${page.isReachable(page.primary()) ? "neutral" : "warning"}" title="${page.site()} does not store this project, which needs the link to ${page.primary()}.">Through ${page.primary()}</span>
        @elseif(page.getSubscriptionMode(project) == SubscriptionMode.READ_ONLY)
          <span class="badge neutral" title="Writes need the link to ${page.primary()}.">Read-only copy</span>
        @endif
        @template.project.badges(project)
      </li>
    @else
      <li class="muted">No projects found.</li>
    @endfor
  </ul>
  @template.ui.pager(projects)
`)
