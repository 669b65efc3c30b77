@import dev.legate.core.proto.Project
@import dev.legate.server.web.page.Page
@import java.util.List
@param Page page
@param List<String> organizations
@template.layout.document(page = page, title = "New project", width = "narrow", content = @`
  <h1>New project</h1>
  @template.ui.unreachable(page, page.primary(), "Creating a project")
  @template.ui.form(page = page, action = "/new", layout = "card card-body stack", requiredSite = page.primary(), content = @`
    <label class="field">Owner
      <select name="owner">
        <option>${page.user().login()}</option>
        @for(String organization : organizations)
          <option>${organization}</option>
        @endfor
      </select>
    </label>
    @template.project.fields(Project.newBuilder().setDefaultBranch("main").build())
    <button class="button primary">Create project</button>
  `)
`)
