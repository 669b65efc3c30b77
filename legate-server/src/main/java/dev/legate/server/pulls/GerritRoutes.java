package dev.legate.server.pulls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.Principal;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.CommitMessageHook;
import dev.legate.server.search.ReviewHit;
import dev.legate.server.search.ReviewSearch;
import dev.legate.server.search.SearchResult;
import java.io.IOException;
import java.util.List;

/** The two endpoints of Gerrit that {@code git review} uses over HTTP. */
public final class GerritRoutes {
  /** Gerrit's guard against loading a response as a script, which its clients expect. */
  private static final String JSON_PREFIX = ")]}'\n";

  private static final int MAX_CHANGE_COUNT = 500;

  private final ReviewSearch search;

  public GerritRoutes(ReviewSearch search) {
    this.search = search;
  }

  public void register(Routes routes) {
    routes.get(
        CommitMessageHook.HTTP_PATH,
        AccessRule.PUBLIC,
        request ->
            request
                .http()
                .contentType("text/plain; charset=utf-8")
                .result(CommitMessageHook.getScript()));
    routes.forGit().get("/changes", AccessRule.AUTHENTICATED, this::queryChanges);
  }

  /** The option {@code o} asks for revisions, which only a download does. */
  private void queryChanges(RequestContext request) throws IOException {
    String query = request.queryParam("q").orElse("is:open");
    List<ReviewHit> hits =
        request.queryParam("o").isPresent()
            ? List.of(findDownload(request.principal(), query))
            : runSearch(request.principal(), query);
    request
        .http()
        .contentType("application/json; charset=utf-8")
        .result(
            (JSON_PREFIX + PullRequests.renderArray(hits, GerritRoutes::renderChange))
                .getBytes(UTF_8));
  }

  /**
   * The client names no project and takes the first result, so several results must be an error.
   */
  private ReviewHit findDownload(Principal principal, String identifier) {
    List<ReviewHit> hits =
        runSearch(
            principal, (Ints.tryParse(identifier) == null ? "change:" : "number:") + identifier);
    if (hits.isEmpty()) {
      throw HttpError.notFound("No review has the number or the Change-Id " + identifier);
    }
    if (hits.size() > 1) {
      throw new HttpError(
          409,
          "ambiguous",
          "%d reviews match %s; run `legate review checkout NUMBER` or fetch refs/pull/NUMBER/head"
              .formatted(hits.size(), identifier));
    }
    return hits.getFirst();
  }

  private List<ReviewHit> runSearch(Principal principal, String query) {
    SearchResult result = search.search(principal, query, 0, MAX_CHANGE_COUNT);
    result.requireComplete();
    return result.hits();
  }

  private static ObjectNode renderChange(ReviewHit hit) {
    Review review = hit.review();
    ObjectNode change =
        Json.object()
            .put("_number", review.getNumber())
            .put("project", CatalogNames.formatFullName(hit.project()))
            .put("branch", review.getTargetBranch())
            .put("subject", review.getTitle())
            .put("current_revision", Reviews.getHeadId(review));
    if (!review.getTopic().isEmpty()) {
      change.put("topic", review.getTopic());
    }
    change.putObject("owner").put("name", review.getAuthor().getLogin());
    ObjectNode revisions = change.putObject("revisions");
    int currentRevision = review.getCurrentRevision().getNumber();
    for (int revision = 1; revision <= currentRevision; revision++) {
      String ref = Reviews.formatRevisionRef(review.getNumber(), revision);
      // A search hit has only the current head, and the client looks up no other key.
      ObjectNode entry =
          revisions.putObject(revision == currentRevision ? Reviews.getHeadId(review) : ref);
      entry.put("_number", revision).putObject("fetch").putObject("http").put("ref", ref);
    }
    return change;
  }
}
