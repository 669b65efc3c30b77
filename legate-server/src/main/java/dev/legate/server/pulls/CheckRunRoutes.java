package dev.legate.server.pulls;

import static com.google.common.base.Strings.emptyToNull;
import static com.google.common.base.Strings.nullToEmpty;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.legate.core.proto.CheckRun;
import dev.legate.core.proto.CheckRunEdit;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.CommitStatus.State;
import dev.legate.core.review.ReviewView;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewServices;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** GitHub's check runs. Each run is a commit status, and counts as one in a merge. */
final class CheckRunRoutes {
  /** A merge reads a commit's statuses, so each must stay small. */
  private static final int MAX_SUMMARY_LENGTH = 1000;

  private static final ImmutableMap<String, Boolean> COMPLETED_BY_STATUS =
      ImmutableMap.of("queued", false, "in_progress", false, "completed", true);

  private static final ImmutableMap<String, State> STATES_BY_CONCLUSION =
      ImmutableMap.<String, State>builder()
          .put("success", State.SUCCESS)
          .put("neutral", State.SUCCESS)
          .put("skipped", State.SUCCESS)
          .put("failure", State.FAILURE)
          .put("action_required", State.FAILURE)
          .put("cancelled", State.ERROR)
          .put("timed_out", State.ERROR)
          .buildOrThrow();

  private record Output(@Nullable String title, @Nullable String summary) {}

  private record RunInput(
      @Nullable String name,
      @Nullable String headSha,
      @Nullable String status,
      @Nullable String conclusion,
      @Nullable String detailsUrl,
      @Nullable String externalId,
      @Nullable Output output) {
    CheckRunEdit.Builder toEdit() {
      CheckRunEdit.Builder edit = CheckRunEdit.newBuilder().setStatus(nullToEmpty(status));
      Optional.ofNullable(name).ifPresent(edit::setName);
      Optional.ofNullable(detailsUrl).ifPresent(edit::setDetailsUrl);
      Optional.ofNullable(externalId).ifPresent(edit::setExternalId);
      if (output != null) {
        edit.setTitle(nullToEmpty(output.title()))
            .setSummary(Ascii.truncate(nullToEmpty(output.summary()), MAX_SUMMARY_LENGTH, "..."));
      }
      if (conclusion != null) {
        edit.setState(Parameters.parseChoice("conclusion", conclusion, STATES_BY_CONCLUSION))
            .setStatus("completed")
            .setConclusion(conclusion);
      } else if (status != null && !Parameters.parseChoice("status", status, COMPLETED_BY_STATUS)) {
        edit.setState(State.PENDING);
      }
      return edit;
    }
  }

  private final ReviewServices services;
  private final PullRenderers renderers;

  CheckRunRoutes(ReviewServices services, PullRenderers renderers) {
    this.services = services;
    this.renderers = renderers;
  }

  void register(Routes routes) {
    String path = PullRequests.REPOSITORY + "/check-runs";
    routes.post(path, PullRequests.WRITER, this::createRun);
    routes.patch(path + "/{id}", PullRequests.WRITER, this::updateRun);
    renderers.addQuery(
        routes,
        path + "/{id}",
        (request, context) ->
            request.respond(renderRun(context.links(), requireRun(request, context.reviews()))));
  }

  static void listRuns(RequestContext request, RenderContext context) throws IOException {
    String commitId = StatusRoutes.resolveCommitId(request, context.snapshot());
    boolean listsAll =
        Parameters.parseChoice(
            "filter",
            request.queryParam("filter").orElse("latest"),
            ImmutableMap.of("latest", false, "all", true));
    ReviewView reviews = context.reviews();
    List<CommitStatus> statuses =
        listsAll ? reviews.listStatuses(commitId) : reviews.listLatestStatuses(commitId);
    // Format 4 stored each version of a run.
    Set<Long> runIds = new HashSet<>();
    List<CommitStatus> runs =
        statuses.stream()
            .filter(status -> status.hasCheckRun() && runIds.add(status.getCheckRun().getId()))
            .filter(
                run -> request.queryParam("check_name").map(run.getContext()::equals).orElse(true))
            .filter(run ->
                request
                    .queryParam("status")
                    .map(run.getCheckRun().getStatus()::equals)
                    .orElse(true))
            .toList();
    request.setPageLinks(runs.size());
    request.respond(
        Json.object()
            .put("total_count", runs.size())
            .putPOJO(
                "check_runs",
                runs.stream()
                    .skip(request.page().offset())
                    .limit(request.page().size())
                    .map(run -> renderRun(context.links(), run))
                    .toList()));
  }

  private void createRun(RequestContext request) {
    RunInput input = request.readBody(RunInput.class);
    String revision = PullRequests.requireField("head_sha", input.headSha());
    String commitId =
        services
            .store()
            .read(
                request.access().projectId(),
                snapshot -> StatusRoutes.findCommitId(request, snapshot, revision))
            .orElseThrow(() -> HttpError.invalid("head_sha names no commit: " + revision));
    String name = PullRequests.requireField("name", input.name());
    storeRun(request, 201, input.toEdit().setCommitId(commitId).setName(name).build());
  }

  private void updateRun(RequestContext request) {
    storeRun(
        request,
        200,
        request.readBody(RunInput.class).toEdit().setId(request.pathParamAsLong("id")).build());
  }

  private void storeRun(RequestContext request, int httpStatus, CheckRunEdit edit) {
    request.respond(
        httpStatus,
        renderRun(
            new ReviewLinks(GitHubJson.from(request), request.access().project()),
            services.statuses().editCheckRun(request.access(), edit, request.requestId())));
  }

  private static CommitStatus requireRun(RequestContext request, ReviewView reviews) {
    return reviews
        .findCheckRun(request.pathParamAsLong("id"))
        .orElseThrow(() -> HttpError.notFound("No such check run"));
  }

  private static ObjectNode renderRun(ReviewLinks links, CommitStatus status) {
    CheckRun run = status.getCheckRun();
    String url = links.getApiUrl() + "/check-runs/" + run.getId();
    ObjectNode json =
        Json.object()
            .put("id", run.getId())
            .put("node_id", GitHubJson.formatNodeId("CheckRun", run.getId()))
            .put("name", status.getContext())
            .put("head_sha", status.getCommitId())
            .put("external_id", run.getExternalId())
            .put("url", url)
            .put("html_url", emptyToNull(status.getTargetUrl()))
            .put("details_url", emptyToNull(status.getTargetUrl()))
            .put("status", run.getStatus())
            .put("conclusion", emptyToNull(run.getConclusion()))
            .put("started_at", GitHubJson.formatTime(run.getStartedAtMillis()))
            .put(
                "completed_at",
                run.getConclusion().isEmpty() ? null : ReviewLinks.formatTime(status.getCreated()))
            .putNull("check_suite")
            .putNull("app");
    json.putArray("pull_requests");
    json.putObject("output")
        .put("title", emptyToNull(status.getDescription()))
        .put("summary", emptyToNull(run.getSummary()))
        .putNull("text")
        .put("annotations_count", 0)
        .put("annotations_url", url + "/annotations");
    return json;
  }
}
