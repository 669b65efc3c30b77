@import static dev.legate.server.web.page.Formats.formatNumber
@import dev.legate.server.search.SearchResult
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@param Page page
@param String title
@param String query
@param SearchResult result
@param String emptyText
<section class="card">
  <div class="card-header">
    <h2>${title}</h2>
    <span class="badge neutral">${formatNumber(result.totalCount())}</span>
    @if(result.totalCount() > result.hits().size())
      <a class="push-right" href="${Urls.addParameter("/pulls", "q", query)}">Show all</a>
    @endif
  </div>
  @template.review.hits(page, result, emptyText)
</section>
