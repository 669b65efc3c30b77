@import dev.legate.core.proto.Account
@import dev.legate.core.proto.Project
@import dev.legate.core.proto.Team
@import dev.legate.server.web.organization.OrganizationPages.MemberRow
@import dev.legate.server.web.organization.TeamPages
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.page.Urls
@import java.util.List
@param Page page
@param Account organization
@param boolean canManage
@param Team team
@param Slice<MemberRow> members
@param List<Project> projects
!{String url = TeamPages.getTeamUrl(organization, team);}
@template.organization.layout(page = page, organization = organization, title = team.getName(), canManage = canManage, content = @`
  <p class="muted">${team.getDescription()}</p>
  <h2>Members</h2>
  @template.organization.members(page = page, members = members, url = url + "/people", canManage = canManage, isTeam = true)
  <h2>Projects</h2>
  <p class="muted">A project's administrators add <span class="ref">${team.getSlug()}</span> under Settings, Members.</p>
  <ul class="card item-list">
    @for(Project project : projects.subList(0, Math.min(projects.size(), Slice.SIZE)))
      <li><a href="${Urls.toProject(project)}">${project.getOwnerLogin()}/${project.getName()}</a></li>
    @else
      <li class="muted">This team has no project that you can read.</li>
    @endfor
    @if(projects.size() > Slice.SIZE)
      <li class="muted">These are the first ${Slice.SIZE}. <code>legate team projects</code> lists all.</li>
    @endif
  </ul>
  @if(canManage)
    @template.ui.form(page = page, action = url, layout = "card card-body stack", requiredSite = page.primary(), content = @`
      <h2>Settings</h2>
      @template.ui.originals(TeamPages.toFormValues(team))
      @template.organization.teamFields(team)
      <div class="row"><button class="button primary">Save team</button> @template.ui.unsaved()</div>
    `)
    @template.ui.form(page = page, action = url + "/delete", requiredSite = page.primary(), content = @`
      <button class="button danger" data-confirm="Delete ${team.getName()}? Its members lose the permissions that it gave them.">Delete team</button>
    `)
  @endif
`)
