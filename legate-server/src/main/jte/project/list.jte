@import dev.legate.core.proto.Project
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.page.Urls
@param Page page
@param Slice<Project> projects
@template.layout.document(page = page, title = "Projects", content = @`
  <div class="row">
    <h1 class="grow">Projects</h1>
    <form><input type="search" name="q" value="${page.getParameter("q")}" aria-label="Find a project" placeholder="Find a project"></form>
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
        @template.project.badges(project)
      </li>
    @else
      <li class="muted">No projects found.</li>
    @endfor
  </ul>
  @template.ui.pager(projects)
`)
