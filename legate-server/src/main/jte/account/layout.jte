@import dev.legate.server.web.page.Page
@import gg.jte.Content
@param Page page
@param String title
@param Content content
@template.layout.document(page = page, title = title, content = @`
  <div class="columns navigation-first">
    <nav class="side-navigation" aria-label="Settings">
      @template.ui.navigationLink(page, "/settings/tokens", "Access tokens")
      @template.ui.navigationLink(page, "/settings/keys", "SSH keys")
      @template.ui.navigationLink(page, "/settings/email", "Email")
    </nav>
    <div class="stack">
      <h1>${title}</h1>
      @template.ui.unreachable(page, page.primary(), "Changing these settings")
      ${content}
    </div>
  </div>
`)
