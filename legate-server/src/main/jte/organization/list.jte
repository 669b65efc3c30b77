@import static dev.legate.server.web.organization.OrganizationPages.getSettingsUrl
@import dev.legate.core.proto.Account
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Slice<Account> organizations
@template.layout.document(page = page, title = "Organizations", content = @`
  <h1>Organizations</h1>
  <ul class="card item-list">
    @for(Account organization : organizations.items())
      <li>
        @template.ui.avatar(organization.getLogin())
        <a class="title-link" href="${getSettingsUrl(organization, "/people")}">${organization.getLogin()}</a>
        <span class="muted grow">${organization.getDisplayName()}</span>
      </li>
    @else
      <li class="muted">${page.user().isSiteAdmin() ? "There is no organization." : "You belong to no organization."}</li>
    @endfor
  </ul>
  @template.ui.pager(organizations)
  @if(page.user().isSiteAdmin())
    @template.ui.unreachable(page, page.primary(), "Creating an organization")
    @template.ui.form(page = page, action = "/-/organizations", layout = "card card-body row bottom", requiredSite = page.primary(), content = @`
      <label class="field grow">Login <input name="login" required></label>
      <label class="field grow">Name <input name="name"></label>
      <label class="field grow">First owner <input name="admin" value="${page.user().login()}" required></label>
      <button class="button primary">Create organization</button>
    `)
  @endif
`)
