@import static dev.legate.server.web.organization.OrganizationPages.getSettingsUrl
@import dev.legate.core.proto.Account
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import gg.jte.Content
@param Page page
@param Account organization
@param String title
@param boolean canManage = true
@param Content content
@template.layout.document(page = page, title = title + " · " + organization.getLogin(), content = @`
  <div class="columns navigation-first">
    <nav class="side-navigation" aria-label="Organization">
      <a href="${Urls.addParameter("/projects", "q", organization.getLogin() + "/")}"><strong>${organization.getLogin()}</strong></a>
      @template.ui.navigationLink(page, getSettingsUrl(organization, "/profile"), "Profile")
      @template.ui.navigationLink(page, getSettingsUrl(organization, "/people"), "People")
      @template.ui.navigationLink(page, getSettingsUrl(organization, "/teams"), "Teams")
      @if(canManage)
        @template.ui.navigationLink(page, getSettingsUrl(organization, "/rules"), "Rules")
      @endif
    </nav>
    <div class="stack">
      <h1>${title}</h1>
      @if(canManage)
        @template.ui.unreachable(page, page.primary(), "Changing an organization")
      @else
        <p class="muted">Changes need an owner of ${organization.getLogin()} who has signed in with the scope <code>admin:org</code>.</p>
      @endif
      ${content}
    </div>
  </div>
`)
