package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Json;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.search.Dashboard;
import dev.legate.server.search.ReviewHit;
import dev.legate.server.search.ReviewSearch;
import dev.legate.server.search.SearchResult;
import java.io.IOException;
import java.util.List;

/** Review search in Legate's and in GitHub's format, and the dashboard. */
public final class SearchRoutes {
  private static final int MAX_OMITTED_NAME_COUNT = 100;

  private final ReviewSearch search;
  private final ReviewUsers users;

  public SearchRoutes(ReviewSearch search, ReviewUsers users) {
    this.search = search;
    this.users = users;
  }

  public void register(Routes routes) {
    routes.get(
        "/api/legate/v1/reviews",
        AccessRule.AUTHENTICATED,
        request -> request.respond(renderReviews(request, runSearch(request))));
    routes.get("/api/legate/v1/dashboard", AccessRule.AUTHENTICATED, this::getDashboard);
    routes.get(
        "/api/v3/search/issues",
        AccessRule.AUTHENTICATED,
        request ->
            request.respond(renderResult(runSearch(request), hit -> renderIssue(request, hit))));
  }

  private SearchResult runSearch(RequestContext request) {
    PageRequest page = request.page();
    SearchResult result =
        search.search(request.principal(), readQuery(request), page.offset(), page.size());
    request.setPageLinks(Math.min(result.totalCount(), ReviewSearch.MAX_RESULT_COUNT));
    return result;
  }

  /** Returns {@code q}, with the parameters {@code sort} and {@code order} as a qualifier. */
  private static String readQuery(RequestContext request) {
    Parameters.rejectParameters(request, "search_type");
    String query = request.queryParam("q").orElse("");
    String order = Parameters.readChoice(request, "order", List.of("asc", "desc")).orElse("desc");
    return Parameters.readChoice(request, "sort", List.of("created", "updated"))
        .map(key -> "sort:%s-%s %s".formatted(key, order, query))
        .orElse(query);
  }

  private void getDashboard(RequestContext request) throws IOException {
    Dashboard dashboard = search.loadDashboard(request.principal());
    ObjectNode body = Json.object();
    body.set("your_turn", renderReviews(request, dashboard.yourTurn()));
    body.set("outgoing", renderReviews(request, dashboard.outgoing()));
    body.set("incoming", renderReviews(request, dashboard.incoming()));
    body.set("recently_closed", renderReviews(request, dashboard.recentlyClosed()));
    request.respond(body);
  }

  private ObjectNode renderIssue(RequestContext request, ReviewHit hit) {
    ReviewLinks links = new ReviewLinks(GitHubJson.from(request), hit.project());
    return links
        .renderIssue(hit.review(), hit.activity())
        .put("author_association", links.getAssociation(users, hit.review().getAuthor()))
        .put("score", 1);
  }

  private static ObjectNode renderReviews(RequestContext request, SearchResult result)
      throws IOException {
    GitHubJson json = GitHubJson.from(request);
    return renderResult(
        result,
        hit ->
            ReviewJson.renderSummary(new ReviewLinks(json, hit.project()), hit.review())
                .put("updated_at", GitHubJson.formatTime(hit.activity().getUpdatedAtMillis()))
                .set("attention", ReviewJson.renderAttention(hit.attention())));
  }

  private static ObjectNode renderResult(
      SearchResult result, PullRequests.ItemRenderer<ReviewHit> renderer) throws IOException {
    ObjectNode body =
        Json.object()
            .put("total_count", result.totalCount())
            .put("incomplete_results", result.incomplete() || !result.omittedProjects().isEmpty());
    if (!result.omittedProjects().isEmpty()) {
      body.put("omitted_project_count", result.omittedProjects().size());
      result.omittedProjects().stream()
          .limit(MAX_OMITTED_NAME_COUNT)
          .forEach(body.putArray("omitted_projects")::add);
    }
    return body.set("items", PullRequests.renderArray(result.hits(), renderer));
  }
}
