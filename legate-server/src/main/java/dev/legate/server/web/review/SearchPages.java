package dev.legate.server.web.review;

import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.GerritUrls;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.search.ReviewHit;
import dev.legate.server.search.ReviewSearch;
import dev.legate.server.search.SearchResult;
import dev.legate.server.site.RescueNotices;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.util.List;
import java.util.Map;

/** The dashboard, and the review lists of one project and of all projects. */
public final class SearchPages {
  private static final String DEFAULT_QUERY = "is:open";
  private static final int MAX_CANDIDATE_COUNT = 500;

  private final ReviewSearch search;
  private final RescueNotices rescueNotices;
  private final PageRenderer pages;

  private interface Searcher {
    SearchResult search(String query, int offset);
  }

  public SearchPages(ReviewSearch search, RescueNotices rescueNotices, PageRenderer pages) {
    this.search = search;
    this.rescueNotices = rescueNotices;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get("/", AccessRule.AUTHENTICATED, this::showDashboard);
    routes.post("/-/rescue-notices/dismiss", AccessRule.AUTHENTICATED, this::dismissRescueNotices);
    routes.get(GerritUrls.LOOKUP_PATH, AccessRule.AUTHENTICATED, this::redirectToChange);
    routes.get(
        "/pulls",
        AccessRule.AUTHENTICATED,
        request ->
            showResults(
                request,
                "review/search",
                (query, offset) -> search.search(request.principal(), query, offset, Slice.SIZE)));
    routes.get(
        "/{owner}/{repo}/pulls",
        ReviewContext.RULE,
        request ->
            showResults(
                request,
                "review/projectSearch",
                (query, offset) ->
                    search.searchProject(request.access(), query, offset, Slice.SIZE)));
  }

  /**
   * Lists the candidates unless one review matches. An import may have added an owner to the path.
   */
  private void redirectToChange(RequestContext request) {
    String query = "number:" + Form.fromQuery(request).getInt("number");
    String path = request.queryParam("project").orElse("");
    SearchResult result = search.search(request.principal(), query, 0, MAX_CANDIDATE_COUNT);
    List<ReviewHit> hits =
        result.hits().stream()
            .filter(hit ->
                path.isEmpty()
                    || CatalogNames.formatFullName(hit.project())
                        .equalsIgnoreCase(CatalogNames.flattenPath(path))
                    || hit.project().getName().equalsIgnoreCase(path.replace('/', '-')))
            .toList();
    pages.redirect(
        request,
        hits.size() == 1 && result.omittedProjects().isEmpty()
            ? Urls.toReview(hits.getFirst().project(), hits.getFirst().review().getNumber())
            : Urls.addParameter("/pulls", "q", query));
  }

  private void showDashboard(RequestContext request) {
    pages.render(
        request,
        "review/dashboard",
        Map.of(
            "dashboard",
            search.loadDashboard(request.principal()),
            "rescueNotices",
            rescueNotices.listNotices(request.principal())));
  }

  private void dismissRescueNotices(RequestContext request) {
    rescueNotices.dismissNotices(request.principal(), request.requestId());
    pages.redirect(request, "/");
  }

  private void showResults(RequestContext request, String template, Searcher searcher) {
    Form form = Form.fromQuery(request);
    String query = form.has("q") ? form.getTrimmed("q") : DEFAULT_QUERY;
    int offset = Slice.getOffset(request);
    SearchResult result = SearchResult.EMPTY;
    String error = "";
    try {
      result = searcher.search(query, offset);
    } catch (RefusedException e) {
      // The page keeps the query, so that the user can correct it.
      request.http().status(HttpError.of(e.getRefusal()).status());
      error = e.getRefusal().getMessage();
    }
    boolean hasNext =
        offset + Slice.SIZE < Math.min(result.totalCount(), ReviewSearch.MAX_RESULT_COUNT);
    pages.render(
        request,
        template,
        Map.of(
            "search",
            new SearchView(query, error, result, Slice.of(request, result.hits(), hasNext))));
  }
}
