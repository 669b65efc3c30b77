package dev.legate.server.pulls;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.pulls.PullRequests.READER;
import static dev.legate.server.pulls.PullRequests.REVIEW;
import static dev.legate.server.pulls.PullRequests.WRITER;
import static dev.legate.server.pulls.PullRequests.getNumber;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.review.comment.CommentThread;
import dev.legate.core.review.merge.ReviewStack;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.MergeService;
import dev.legate.server.review.ReviewServices;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Legate's own endpoints for one review. */
public final class ReviewRoutes {
  private record SuggestionsInput(
      @Nullable List<Long> commentIds,
      @Nullable Map<Long, String> expectedBodies,
      @Nullable String message) {}

  private final ReviewServices services;
  private final MergeService merges;
  private final PullRenderers renderers;

  public ReviewRoutes(ReviewServices services, MergeService merges, PullRenderers renderers) {
    this.services = services;
    this.merges = merges;
    this.renderers = renderers;
  }

  public void register(Routes routes) {
    renderers.addQuery(
        routes, REVIEW, (request, context) -> request.respond(renderDetail(request, context)));
    renderers.addQuery(routes, REVIEW + "/revisions", ReviewRoutes::listRevisions);
    renderers.addQuery(routes, REVIEW + "/revisions/{revision}/files", ReviewRoutes::listFiles);
    renderers.addQuery(routes, REVIEW + "/stack", ReviewRoutes::listStack);
    renderers.addQuery(routes, REVIEW + "/events", ReviewRoutes::listEvents);
    renderers.addQuery(routes, REVIEW + "/threads", ReviewRoutes::listThreads);
    renderers.addQuery(routes, REVIEW + "/threads/{id}/comments", ReviewRoutes::listThreadComments);
    routes.put(
        REVIEW + "/threads/{id}/resolution", READER, request -> resolveThread(request, true));
    routes.delete(
        REVIEW + "/threads/{id}/resolution", READER, request -> resolveThread(request, false));
    routes.put(REVIEW + "/attention/{login}", READER, request -> setAttention(request, true));
    routes.delete(REVIEW + "/attention/{login}", READER, request -> setAttention(request, false));
    routes.post(REVIEW + "/suggestions", WRITER, this::applySuggestions);
    routes.put(REVIEW + "/auto-merge", WRITER, this::enableAutoMerge);
    routes.delete(REVIEW + "/auto-merge", WRITER, this::cancelAutoMerge);
    routes.post(REVIEW + "/stack/merge", WRITER, this::mergeStack);
  }

  private static ObjectNode renderDetail(RequestContext request, RenderContext context)
      throws IOException {
    return new ReviewJson(context).renderDetail(context.getReview(request));
  }

  private static void listRevisions(RequestContext request, RenderContext context) {
    int number = context.getReview(request).getNumber();
    PullRequests.respondPage(
        request,
        context.reviews().listRevisions(number),
        revision -> new ReviewJson(context).renderRevision(number, revision));
  }

  /** With {@code since}, lists what the author changed after that revision, without the rebase. */
  private static void listFiles(RequestContext request, RenderContext context) throws IOException {
    Review review = context.getReview(request);
    Revision revision = context.reviews().getRevision(review, request.pathParamAsInt("revision"));
    Optional<Revision> since = findRevisionParameter(request, context, "since");
    TreeDiff diff =
        since.isEmpty()
            ? context.diffRevision(review, revision)
            : context
                .services()
                .diffs()
                .diffRevisions(
                    context.snapshot().reader(),
                    context.getRange(review, since.get()),
                    context.getRange(review, revision));
    PullRequests.respondPage(request, diff.files(), file -> context.renderFile(revision, file));
  }

  private static void listStack(RequestContext request, RenderContext context) {
    request.respondPage(
        new ReviewStack(context.reviews()).listAround(context.getReview(request)),
        review -> ReviewJson.renderSummary(context.links(), review));
  }

  private static void listEvents(RequestContext request, RenderContext context) {
    request.respondCountedPage(
        context.reviews().streamEvents(context.getReview(request).getNumber()),
        new ReviewJson(context)::renderEvent);
  }

  private static void listThreads(RequestContext request, RenderContext context)
      throws IOException {
    Review review = context.getReview(request);
    Revision revision =
        findRevisionParameter(request, context, "revision").orElse(review.getCurrentRevision());
    CommentPages.respondWithThreads(
        request,
        context.reviews().listThreads(review.getNumber()),
        thread -> new ReviewJson(context).renderThread(review, thread, revision));
  }

  private static void listThreadComments(RequestContext request, RenderContext context)
      throws IOException {
    long threadId = request.pathParamAsLong("id");
    CommentThread thread =
        context.reviews().listThreads(context.getReview(request).getNumber()).stream()
            .filter(candidate -> candidate.id() == threadId)
            .findFirst()
            .orElseThrow(() -> HttpError.notFound("The thread does not exist"));
    CommentPages.respondWithComments(
        request, thread.comments(), new ReviewJson(context)::renderThreadComment);
  }

  private static Optional<Revision> findRevisionParameter(
      RequestContext request, RenderContext context, String name) {
    return request
        .queryParam(name)
        .map(text ->
            Optional.ofNullable(Ints.tryParse(text))
                .orElseThrow(() ->
                    HttpError.invalid(
                        "%s must be a revision number, not \"%s\"".formatted(name, text))))
        .map(number -> context.reviews().getRevision(context.getReview(request), number));
  }

  private void resolveThread(RequestContext request, boolean resolved) {
    services
        .comments()
        .resolveThread(
            request.access(),
            getNumber(request),
            ThreadResolution.newBuilder()
                .setThreadId(request.pathParamAsLong("id"))
                .setResolved(resolved)
                .build(),
            request.requestId());
    request.respondNoContent();
  }

  private void setAttention(RequestContext request, boolean required) {
    services
        .reviews()
        .setAttention(
            request.access(),
            getNumber(request),
            request.pathParam("login"),
            required,
            request.requestId());
    request.respondNoContent();
  }

  private void applySuggestions(RequestContext request) {
    SuggestionsInput input = request.readBody(SuggestionsInput.class);
    List<Long> commentIds = PullRequests.listItems("comment_ids", input.commentIds());
    services
        .suggestions()
        .applySuggestions(
            request.access(),
            getNumber(request),
            commentIds,
            requireNonNullElse(input.expectedBodies(), Map.of()),
            /* seenCommentCounts= */ Map.of(),
            nullToEmpty(input.message()),
            request.requestId());
    renderers.respondAfterWrite(request, 200, context -> renderDetail(request, context));
  }

  private void enableAutoMerge(RequestContext request) {
    merges.enableAutoMerge(
        request.access(), getNumber(request), MergeInput.readOptions(request), request.requestId());
    renderers.respondAfterWrite(request, 200, context -> renderDetail(request, context));
  }

  private void cancelAutoMerge(RequestContext request) {
    merges.cancelAutoMerge(request.access(), getNumber(request), request.requestId());
    request.respondNoContent();
  }

  private void mergeStack(RequestContext request) throws IOException {
    MergeOptions options = MergeInput.readOptions(request);
    List<Review> merged =
        PullRoutes.translateMergeRefusal(() ->
            merges.mergeStack(
                request.access(),
                getNumber(request),
                options,
                /* expectedStack= */ "",
                request.requestId()));
    ReviewLinks links = new ReviewLinks(GitHubJson.from(request), request.access().project());
    ObjectNode body = Json.object().putNull("failure");
    body.set(
        "merged",
        PullRequests.renderArray(merged, review -> ReviewJson.renderSummary(links, review)));
    request.respond(body);
  }
}
