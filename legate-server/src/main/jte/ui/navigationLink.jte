@import static dev.legate.server.web.page.Formats.formatCurrent
@import dev.legate.server.web.page.Page
@param Page page
@param String url
@param String label
<a href="${url}" aria-current="${formatCurrent(page.path().equalsIgnoreCase(url))}">${label}</a>
