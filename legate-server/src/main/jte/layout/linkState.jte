@import dev.legate.server.web.page.Page
@param Page page
@template.layout.siteLink(page)
@template.layout.banner(page)
