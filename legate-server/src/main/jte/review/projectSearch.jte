@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.SearchView
@param Page page
@param SearchView search
@template.layout.project(page = page, title = "Reviews", tab = "reviews", content = @`
  <div class="row">
    <h1 class="grow">Reviews</h1>
    <a class="button primary" href="${page.projectUrl()}/compare">New review</a>
  </div>
  @template.review.results(page, search)
`)
