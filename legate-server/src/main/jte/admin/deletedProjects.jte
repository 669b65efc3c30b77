@import dev.legate.core.proto.Project
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Slice<Project> projects
@template.layout.document(page = page, title = "Deleted projects", content = @`
  <h1>Deleted projects</h1>
  <p class="muted">A project can be restored until its retention ends. It returns archived, with its branches, reviews and members.</p>
  @template.ui.unreachable(page, page.primary(), "Restoring a project")
  <ul class="card item-list">
    @for(Project project : projects.items())
      <li>
        @template.ui.avatar(project.getName())
        <div class="grow">
          <strong>${project.getOwnerLogin()}/${project.getName()}</strong>
          <div class="muted">ID ${project.getId()} ${project.getDescription()}</div>
        </div>
        @template.ui.form(page = page, action = "/-/deleted-projects/" + project.getId() + "/restore", requiredSite = page.primary(), content = @`
          <button class="button small">Restore</button>
        `)
      </li>
    @else
      <li class="muted">No project can be restored.</li>
    @endfor
  </ul>
  @template.ui.pager(projects)
`)
