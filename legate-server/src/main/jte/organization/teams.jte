@import static dev.legate.server.web.organization.OrganizationPages.getSettingsUrl
@import dev.legate.core.proto.Account
@import dev.legate.core.proto.Team
@import dev.legate.server.web.organization.TeamPages
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Account organization
@param boolean canManage
@param Slice<Team> teams
@template.organization.layout(page = page, organization = organization, title = "Teams", canManage = canManage, content = @`
  <ul class="card item-list">
    @for(Team team : teams.items())
      <li>
        @template.ui.avatar(team.getSlug())
        <div class="grow">
          <a class="title-link" href="${TeamPages.getTeamUrl(organization, team)}">${team.getName()}</a>
          <div class="muted">${team.getDescription()}</div>
        </div>
        <span class="ref">${team.getSlug()}</span>
      </li>
    @else
      <li class="muted">This organization has no teams.</li>
    @endfor
  </ul>
  @template.ui.pager(teams)
  @if(canManage)
    @template.ui.form(page = page, action = getSettingsUrl(organization, "/teams"), layout = "card card-body stack", requiredSite = page.primary(), content = @`
      <h2>New team</h2>
      @template.organization.teamFields(Team.getDefaultInstance())
      <div><button class="button primary">Create team</button></div>
    `)
  @endif
`)
