@import static dev.legate.server.web.page.Formats.formatCurrent
@import dev.legate.core.proto.Project
@import dev.legate.server.auth.Permission
@import dev.legate.server.web.page.Page
@import gg.jte.Content
@param Page page
@param String title
@param String tab
@param String width = null
@param Content content
!{Project project = page.access().project();}
@template.layout.document(page = page, title = title + " · " + page.access().fullName(), width = width, content = content, header = @`
  <div class="project-header" data-finality-url="${page.projectUrl()}/final-sequences">
    <div class="row">
      <span class="project-name">
        <a href="/projects?q=${project.getOwnerLogin()}/">${project.getOwnerLogin()}</a>
        <span class="muted">/</span>
        <a class="title-link" href="${page.projectUrl()}">${project.getName()}</a>
      </span>
      @template.project.badges(project)
    </div>
    <nav class="tabs" aria-label="Project">
      <a href="${page.projectUrl()}" aria-current="${formatCurrent(tab.equals("code"))}">@template.ui.icon("code") Code</a>
      <a href="${page.projectUrl()}/pulls" aria-current="${formatCurrent(tab.equals("reviews"))}">@template.ui.icon("review") Reviews</a>
      <a href="${page.projectUrl()}/branches" aria-current="${formatCurrent(tab.equals("branches"))}">@template.ui.icon("branch") Branches</a>
      @if(page.access().has(Permission.ADMIN))
        <a href="${page.projectUrl()}/settings" aria-current="${formatCurrent(tab.equals("settings"))}">@template.ui.icon("settings") Settings</a>
      @endif
    </nav>
  </div>
`)
