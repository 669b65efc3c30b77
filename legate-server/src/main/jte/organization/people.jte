@import static dev.legate.server.web.organization.OrganizationPages.getSettingsUrl
@import dev.legate.core.proto.Account
@import dev.legate.server.web.organization.OrganizationPages.MemberRow
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Account organization
@param boolean canManage
@param Slice<MemberRow> members
@template.organization.layout(page = page, organization = organization, title = "People", canManage = canManage, content = @`
  <p class="muted">Owners manage members, teams and rules, and administer every project of ${organization.getLogin()}.</p>
  @template.organization.members(page = page, members = members, url = getSettingsUrl(organization, "/people"), canManage = canManage, isTeam = false)
`)
