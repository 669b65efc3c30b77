@import dev.legate.server.web.page.Page
@import gg.jte.Content
@param Page page
@param String title
@param Content content
!{String url = page.projectUrl() + "/settings";}
@template.layout.project(page = page, title = title, tab = "settings", content = @`
  <div class="columns navigation-first">
    <nav class="side-navigation" aria-label="Settings">
      @template.ui.navigationLink(page, url, "General")
      @template.ui.navigationLink(page, url + "/members", "Members")
      @template.ui.navigationLink(page, url + "/protection", "Branch protection")
      @template.ui.navigationLink(page, page.projectUrl() + "/rules", "Organization rules")
      @template.ui.navigationLink(page, url + "/hooks", "Webhooks")
      @template.ui.navigationLink(page, url + "/keys", "Deploy keys")
      @template.ui.navigationLink(page, url + "/leases", "Leases")
      @template.ui.navigationLink(page, url + "/audit", "Audit log")
    </nav>
    <div class="stack">
      <h1>${title}</h1>
      ${content}
    </div>
  </div>
`)
