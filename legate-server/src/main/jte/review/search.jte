@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.SearchView
@param Page page
@param SearchView search
@template.layout.document(page = page, title = "Reviews", content = @`
  <h1>Reviews</h1>
  @template.review.results(page, search)
`)
