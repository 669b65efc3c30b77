package dev.legate.server.pulls;

import static com.google.common.base.Strings.emptyToNull;
import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.pulls.PullRequests.REPOSITORY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.CommitStatus.State;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.CommitReviews;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.StatusService;
import dev.legate.storage.LegateRepository;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.jspecify.annotations.Nullable;

/** GitHub's commit status endpoints, and the reviews of a commit. */
public final class StatusRoutes {
  private record StatusInput(
      @Nullable String state,
      @Nullable String context,
      @Nullable String description,
      @Nullable String targetUrl) {}

  private final ReviewServices services;
  private final PullRenderers renderers;

  public StatusRoutes(ReviewServices services, PullRenderers renderers) {
    this.services = services;
    this.renderers = renderers;
  }

  public void register(Routes routes) {
    renderers.addQuery(routes, REPOSITORY + "/statuses/<ref>", StatusRoutes::listStatuses);
    addCommitQuery(routes, "/statuses", StatusRoutes::listStatuses);
    addCommitQuery(routes, "/status", StatusRoutes::getCombinedStatus);
    addCommitQuery(routes, "/pulls", StatusRoutes::listPulls);
    addCommitQuery(routes, "/check-runs", CheckRunRoutes::listRuns);
    new CheckRunRoutes(services, renderers).register(routes);
    routes.post(REPOSITORY + "/statuses/{ref}", PullRequests.WRITER, this::createStatus);
  }

  static ObjectNode renderStatus(ReviewLinks links, CommitStatus status) {
    ObjectNode creator = links.renderUser(status.getCreator());
    return Json.object()
        .put("id", status.getId())
        .put("node_id", GitHubJson.formatNodeId("Status", status.getId()))
        .put("url", links.getApiUrl() + "/statuses/" + status.getCommitId())
        .put("avatar_url", creator.path("avatar_url").asText())
        .put("state", PullRequests.formatEnum(status.getState()))
        .put("context", status.getContext())
        .put("description", emptyToNull(status.getDescription()))
        .put("target_url", emptyToNull(status.getTargetUrl()))
        .put("created_at", ReviewLinks.formatTime(status.getCreated()))
        .put("updated_at", ReviewLinks.formatTime(status.getCreated()))
        .set("creator", creator);
  }

  /** The path of the statuses of x is also that of the commit of a branch x/statuses. */
  private void addCommitQuery(Routes routes, String suffix, PullRenderers.Responder responder) {
    renderers.addQuery(
        routes,
        REPOSITORY + "/commits/<ref>" + suffix,
        (request, context) -> {
          Optional<ObjectId> branchTip =
              context
                  .snapshot()
                  .findBranchTip(
                      request
                          .access()
                          .getAliases(context.snapshot().project())
                          .resolveBranch(request.pathParam("ref") + suffix));
          if (branchTip.isPresent()
              && findCommitId(request, context.snapshot(), request.pathParam("ref")).isEmpty()) {
            request
                .http()
                .redirect(context.links().getApiUrl() + "/commits/" + branchTip.get().name());
          } else {
            responder.respond(request, context);
          }
        });
  }

  private void createStatus(RequestContext request) {
    StatusInput input = request.readBody(StatusInput.class);
    Map<String, State> states =
        Map.of(
            "pending",
            State.PENDING,
            "success",
            State.SUCCESS,
            "failure",
            State.FAILURE,
            "error",
            State.ERROR);
    CommitStatus status =
        CommitStatus.newBuilder()
            .setState(
                Parameters.parseChoice(
                    "state", PullRequests.requireField("state", input.state()), states))
            .setCommitId(
                services
                    .store()
                    .read(
                        request.access().projectId(),
                        snapshot -> resolveCommitId(request, snapshot)))
            .setContext(requireNonNullElse(input.context(), "default"))
            .setDescription(nullToEmpty(input.description()))
            .setTargetUrl(nullToEmpty(input.targetUrl()))
            .build();
    ReviewLinks links = new ReviewLinks(GitHubJson.from(request), request.access().project());
    request.respond(
        201,
        renderStatus(
            links, services.statuses().addStatus(request.access(), status, request.requestId())));
  }

  private static void listStatuses(RequestContext request, RenderContext context)
      throws IOException {
    request.respondPage(
        context.reviews().listStatuses(resolveCommitId(request, context.snapshot())),
        status -> renderStatus(context.links(), status));
  }

  private static void getCombinedStatus(RequestContext request, RenderContext context)
      throws IOException {
    String commitId = resolveCommitId(request, context.snapshot());
    String commitUrl = context.links().getApiUrl() + "/commits/" + commitId;
    List<CommitStatus> statuses = context.reviews().listLatestStatuses(commitId);
    ObjectNode combined =
        Json.object()
            .put("state", PullRequests.formatEnum(StatusService.combineStates(statuses)))
            .put("sha", commitId)
            .put("total_count", statuses.size())
            .put("commit_url", commitUrl)
            .put("url", commitUrl + "/status");
    combined.set(
        "statuses",
        PullRequests.renderArray(statuses, status -> renderStatus(context.links(), status)));
    combined.set("repository", context.repository().get());
    request.respond(combined);
  }

  private static void listPulls(RequestContext request, RenderContext context) throws IOException {
    ObjectId commitId = ObjectId.fromString(resolveCommitId(request, context.snapshot()));
    request.respondPage(
        CommitReviews.listNumbers(context.snapshot(), commitId),
        number -> new PullJson(context).renderSummary(context.reviews().getReview(number)));
  }

  static String resolveCommitId(RequestContext request, ReviewSnapshot snapshot)
      throws IOException {
    return findCommitId(request, snapshot, request.pathParam("ref"))
        .orElseThrow(() -> HttpError.notFound("No commit found for " + request.pathParam("ref")));
  }

  static Optional<String> findCommitId(
      RequestContext request, ReviewSnapshot snapshot, String revision) throws IOException {
    try (Repository repository =
        new LegateRepository(
            snapshot.objects(),
            request.access().getAliases(snapshot.project()),
            request.access().project().getDefaultBranch())) {
      return new BrowseService()
          .resolveCommit(repository, revision)
          .map(commit -> commit.id().name());
    }
  }
}
