package dev.legate.server.pulls;

import static dev.legate.server.pulls.PullRequests.ISSUE;
import static dev.legate.server.pulls.PullRequests.PULL;
import static dev.legate.server.pulls.PullRequests.READER;
import static dev.legate.server.pulls.PullRequests.REPOSITORY;

import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.review.ReviewView;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewServices;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** GitHub's endpoints for issue comments and review comments. */
public final class CommentRoutes {
  private final ReviewServices services;
  private final PullRenderers renderers;

  public CommentRoutes(ReviewServices services, PullRenderers renderers) {
    this.services = services;
    this.renderers = renderers;
  }

  public void register(Routes routes) {
    registerCollection(routes, "issues", Comment.Kind.GENERAL);
    registerCollection(routes, "pulls", Comment.Kind.INLINE);
    routes.post(
        ISSUE + "/comments",
        READER,
        request ->
            publishComment(request, PublishComments.newBuilder().setBody(readText(request))));
    routes.post(PULL + "/comments", READER, this::createInlineComment);
    routes.post(PULL + "/comments/{id}/replies", READER, this::createReply);
  }

  static String readText(RequestContext request) {
    return PullRequests.requireField("body", request.readBody(CommentInput.class).body());
  }

  /** Returns the comment in the request's path, which must be of the collection's {@code kind}. */
  static Comment getComment(RequestContext request, ReviewView reviews, Comment.Kind kind) {
    return reviews
        .findComment(request.pathParamAsLong("id"))
        .filter(comment -> comment.getKind() == kind)
        // A repeat of a deletion with the same Idempotency-Key succeeds again.
        .filter(comment ->
            !comment.getDeleted()
                || reviews.project().log().findResult(request.requestId()).isPresent())
        .orElseThrow(() -> HttpError.notFound("The comment does not exist"));
  }

  private void registerCollection(Routes routes, String collection, Comment.Kind kind) {
    String itemPath = "%s/%s/comments/{id}".formatted(REPOSITORY, collection);
    renderers.addQuery(
        routes,
        "%s/%s/{number}/comments".formatted(REPOSITORY, collection),
        (request, context) -> listComments(request, context, kind));
    renderers.addQuery(
        routes,
        itemPath,
        (request, context) ->
            request.respond(
                new CommentJson(context)
                    .renderComment(getComment(request, context.reviews(), kind))));
    routes.patch(itemPath, READER, request -> editComment(request, kind));
    routes.delete(itemPath, READER, request -> deleteComment(request, kind));
  }

  private static void listComments(RequestContext request, RenderContext context, Comment.Kind kind)
      throws IOException {
    long sinceMillis = Parameters.readTimeMillis(request, "since").orElse(0L);
    boolean byUpdateTime =
        Parameters.readChoice(request, "sort", Map.of("created", false, "updated", true))
            .orElse(false);
    boolean descending =
        Parameters.readOrder(request, "direction").orElse(ScanOrder.ASCENDING)
            == ScanOrder.DESCENDING;
    Stream<Comment> selected =
        context.reviews().listCommentHeaders(context.getReview(request).getNumber(), kind).stream()
            .filter(comment -> getUpdateTime(comment) >= sinceMillis);
    List<Comment> comments =
        (byUpdateTime
                ? selected.sorted(Comparator.comparingLong(CommentRoutes::getUpdateTime))
                : selected)
            .toList();
    CommentPages.respondWithComments(
        request,
        descending ? comments.reversed() : comments,
        new CommentJson(context)::renderFromHeader);
  }

  private void createInlineComment(RequestContext request) {
    NewComment comment = request.readBody(CommentInput.class).toNewComment(request, services);
    publishComment(request, PublishComments.newBuilder().addComments(comment));
  }

  private void createReply(RequestContext request) {
    NewComment.Builder reply =
        NewComment.newBuilder()
            .setBody(readText(request))
            .setReplyToId(request.pathParamAsLong("id"));
    publishComment(request, PublishComments.newBuilder().addComments(reply));
  }

  private void publishComment(RequestContext request, PublishComments.Builder batch) {
    List<Comment> comments =
        services
            .comments()
            .publishComments(
                request.access(),
                PullRequests.getNumber(request),
                batch.build(),
                request.requestId());
    renderers.respondAfterWrite(
        request, 201, context -> new CommentJson(context).renderComment(comments.getFirst()));
  }

  private void editComment(RequestContext request, Comment.Kind kind) {
    Comment comment =
        services
            .comments()
            .editComment(
                request.access(),
                getCommentId(request, kind),
                readText(request),
                request.requestId());
    renderers.respondAfterWrite(
        request, 200, context -> new CommentJson(context).renderComment(comment));
  }

  private void deleteComment(RequestContext request, Comment.Kind kind) {
    services
        .comments()
        .deleteComment(request.access(), getCommentId(request, kind), request.requestId());
    request.respondNoContent();
  }

  private long getCommentId(RequestContext request, Comment.Kind kind) {
    return services
        .store()
        .read(
            request.access().projectId(), snapshot -> getComment(request, snapshot.reviews(), kind))
        .getId();
  }

  private static long getUpdateTime(Comment comment) {
    return Math.max(comment.getCreated().getTimeMillis(), comment.getEdited().getTimeMillis());
  }
}
