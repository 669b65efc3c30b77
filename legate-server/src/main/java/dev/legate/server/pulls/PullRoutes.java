package dev.legate.server.pulls;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.pulls.PullRequests.PULL;
import static dev.legate.server.pulls.PullRequests.READER;
import static dev.legate.server.pulls.PullRequests.REPOSITORY;
import static dev.legate.server.pulls.PullRequests.WRITER;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RefLabels;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.MergeService;
import dev.legate.server.repository.CommitJson;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** GitHub's pull request endpoints. */
public final class PullRoutes {
  private static final Pattern TEXT_MEDIA_TYPE =
      Pattern.compile("application/vnd\\.github(?:\\.v3)?\\.(diff|patch)");

  private record ReviewersInput(
      @Nullable List<String> reviewers, @Nullable List<String> teamReviewers) {}

  private record UpdateInput(@Nullable String expectedHeadSha) {}

  private final ReviewServices services;
  private final MergeService merges;
  private final PullRenderers renderers;

  public PullRoutes(ReviewServices services, MergeService merges, PullRenderers renderers) {
    this.services = services;
    this.merges = merges;
    this.renderers = renderers;
  }

  public void register(Routes routes) {
    renderers.addQuery(routes, REPOSITORY + "/pulls", PullRoutes::listPulls);
    renderers.addQuery(routes, PULL, PullRoutes::getPull);
    renderers.addQuery(routes, PULL + "/diff", PullPatches::respondWithDiff);
    renderers.addQuery(routes, PULL + "/patch", PullPatches::respondWithMailbox);
    renderers.addQuery(routes, PULL + "/commits", PullRoutes::listCommits);
    renderers.addQuery(routes, PULL + "/files", PullRoutes::listFiles);
    renderers.addQuery(routes, PULL + "/merge", PullRoutes::checkMerged);
    renderers.addQuery(routes, PULL + "/requested_reviewers", PullRoutes::listRequestedReviewers);
    routes.post(REPOSITORY + "/pulls", WRITER, this::createPull);
    routes.patch(
        PULL,
        READER,
        request -> editPull(request, 200, request.readBody(PullInput.class).toEdit()));
    routes.put(PULL + "/merge", WRITER, this::mergePull);
    routes.put(PULL + "/update-branch", WRITER, this::updateBranch);
    routes.post(PULL + "/requested_reviewers", READER, this::addReviewers);
    routes.delete(PULL + "/requested_reviewers", READER, this::removeReviewers);
  }

  /** Runs {@code merge}. GitHub answers 405 for unmet rules, and 409 only for another head. */
  static <T> T translateMergeRefusal(Supplier<T> merge) {
    try {
      return merge.get();
    } catch (RefusedException e) {
      throw MergeRules.isBlocked(e.getRefusal())
          ? new HttpError(405, "not_mergeable", e.getRefusal().getMessage())
          : e;
    }
  }

  private static void listPulls(RequestContext request, RenderContext context) {
    ReviewListing.read(request, context.reviews())
        .respond(request, new PullJson(context)::renderSummary);
  }

  private static void getPull(RequestContext request, RenderContext context) throws IOException {
    Matcher mediaType = TEXT_MEDIA_TYPE.matcher(nullToEmpty(request.http().header("Accept")));
    if (!mediaType.find()) {
      request.respond(new PullJson(context).renderDetail(context.getReview(request)));
    } else if (mediaType.group(1).equals("diff")) {
      PullPatches.respondWithDiff(request, context);
    } else {
      PullPatches.respondWithMailbox(request, context);
    }
  }

  private static void listCommits(RequestContext request, RenderContext context)
      throws IOException {
    CommitJson json = new CommitJson(context.links().json(), context.links().project());
    request.respondPage(
        RevisionRanges.listCommits(context.snapshot(), context.getReview(request)),
        commit -> json.renderCommit(CommitInfo.from(commit)));
  }

  private static void listFiles(RequestContext request, RenderContext context) throws IOException {
    Revision revision = context.getReview(request).getCurrentRevision();
    PullRequests.respondPage(
        request,
        context.diffRevision(context.getReview(request), revision).files(),
        file -> context.renderFile(revision, file));
  }

  private static void checkMerged(RequestContext request, RenderContext context) {
    if (context.getReview(request).getState() != Review.State.MERGED) {
      throw HttpError.notFound("The review is not merged");
    }
    request.respondNoContent();
  }

  private static void listRequestedReviewers(RequestContext request, RenderContext context) {
    request.respond(
        Map.of(
            "users",
            new PullJson(context).renderRequestedReviewers(context.getReview(request)),
            "teams",
            List.of()));
  }

  private void createPull(RequestContext request) {
    PullInput input = request.readBody(PullInput.class);
    if (input.headRepo() != null && !RefLabels.isOwnProject(request, input.headRepo())) {
      throw RefLabels.describeOtherProject("head_repo");
    }
    String branch =
        RefNames.shortenBranch(
            RefLabels.requireOwnRef(request, PullRequests.requireField("head", input.head())));
    ReviewEdit properties =
        input.toEdit().toBuilder().addAllAddedReviewers(readAddedReviewers(request)).build();
    respondWithPull(
        request,
        201,
        services.reviews().createReview(request.access(), branch, properties, request.requestId()));
  }

  private void addReviewers(RequestContext request) {
    editPull(
        request,
        201,
        ReviewEdit.newBuilder().addAllAddedReviewers(readAddedReviewers(request)).build());
  }

  private void removeReviewers(RequestContext request) {
    List<ReviewUser> users = readReviewers(request, services.users()::requireUser);
    editPull(request, 200, ReviewEdit.newBuilder().addAllRemovedReviewers(users).build());
  }

  private List<ReviewUser> readAddedReviewers(RequestContext request) {
    return readReviewers(
        request, login -> services.users().requireReader(request.access().project(), login));
  }

  private List<ReviewUser> readReviewers(
      RequestContext request, Function<String, ReviewUser> resolver) {
    ReviewersInput input = request.readBody(ReviewersInput.class);
    return Stream.concat(
            PullRequests.listItems("reviewers", input.reviewers()).stream().map(resolver),
            PullRequests.listItems("team_reviewers", input.teamReviewers()).stream()
                .flatMap(slug ->
                    services.users().listTeamReaders(request.access().project(), slug).stream()))
        .toList();
  }

  private void editPull(RequestContext request, int status, ReviewEdit edit) {
    respondWithPull(
        request,
        status,
        services
            .reviews()
            .editReview(
                request.access(), PullRequests.getNumber(request), edit, request.requestId()));
  }

  private void mergePull(RequestContext request) {
    MergeOptions options = MergeInput.readOptions(request);
    Review review =
        translateMergeRefusal(() ->
            merges.mergeReview(
                request.access(), PullRequests.getNumber(request), options, request.requestId()));
    request.respond(
        Json.object()
            .put("sha", review.getMergeCommitId())
            .put("merged", true)
            .put("message", "Pull Request successfully merged"));
  }

  private void updateBranch(RequestContext request) {
    int number = PullRequests.getNumber(request);
    String headId = nullToEmpty(request.readBody(UpdateInput.class).expectedHeadSha());
    merges.updateHead(
        request.access(),
        number,
        MergeOptions.newBuilder().setExpectedHeadId(headId).build(),
        request.requestId());
    ReviewLinks links = new ReviewLinks(GitHubJson.from(request), request.access().project());
    request.respond(202, Map.of("message", "Updated the review", "url", links.getHtmlUrl(number)));
  }

  private void respondWithPull(RequestContext request, int status, Review review) {
    renderers.respondAfterWrite(
        request, status, context -> new PullJson(context).renderDetail(review));
  }
}
