@import static dev.legate.server.web.page.Formats.formatCount
@import static dev.legate.server.web.page.Formats.formatCurrent
@import static dev.legate.server.web.page.Formats.formatSentence
@import dev.legate.server.search.StateTerms
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.SearchView
@import java.util.List
@param Page page
@param SearchView search
<form class="row">
  <input class="grow" type="search" name="q" value="${search.query()}" aria-label="Query" aria-describedby="query-help">
  <button class="button">Search</button>
</form>
@if(!search.error().isEmpty())
  <p class="notice danger" role="alert">${formatSentence(search.error())}</p>
@endif
<section class="card">
  <div class="card-header">
    <h2 class="grow">${formatCount(search.result().totalCount(), "review")}</h2>
    <nav class="segmented" aria-label="State">
      @for(String state : List.of("open", "merged", "closed"))
        <a href="${Urls.addParameter(page.path(), "q", StateTerms.replaceState(search.query(), state))}" aria-current="${formatCurrent(StateTerms.selectsOnly(search.query(), state))}">${formatSentence(state)}</a>
      @endfor
    </nav>
  </div>
  @template.review.hits(page, search.result(), "No reviews match.")
</section>
@template.ui.pager(search.hits())
<p id="query-help" class="muted small">Combine words with <code>is:open</code>, <code>author:</code>, <code>reviewer:</code>, <code>label:</code> and <code>project:OWNER/NAME</code>.</p>
