package dev.legate.server.pulls;

import static java.util.Objects.requireNonNullElse;

import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.CommentAnchor.Side;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A new inline comment in a request, with GitHub's field names. */
record CommentInput(
    @Nullable String body,
    @Nullable String commitId,
    @Nullable String path,
    @Nullable String side,
    @Nullable String startSide,
    @Nullable Integer line,
    @Nullable Integer startLine,
    @Nullable Integer position,
    @Nullable Long inReplyTo,
    @Nullable Boolean resolved) {

  /** Returns the latest revision whose head is {@code commitId}, or the current one for null. */
  static Revision findRevision(ReviewView reviews, Review review, @Nullable String commitId) {
    if (commitId == null || commitId.isEmpty()) {
      return review.getCurrentRevision();
    }
    return reviews.listRevisions(review.getNumber()).reversed().stream()
        .filter(revision -> revision.getHeadId().equalsIgnoreCase(commitId))
        .findFirst()
        .orElseThrow(() ->
            HttpError.invalid(
                "commit_id %s is not the full 40-digit ID of a revision of review #%d"
                    .formatted(commitId, review.getNumber())));
  }

  /** Converts a comment that is a whole request body, for the review in the request's path. */
  NewComment toNewComment(RequestContext request, ReviewServices services) {
    return services
        .store()
        .read(
            request.access().projectId(),
            snapshot -> {
              Review review = snapshot.reviews().getReview(PullRequests.getNumber(request));
              return toNewComment(
                  snapshot, services, review, findRevision(snapshot.reviews(), review, commitId));
            });
  }

  NewComment toNewComment(
      ReviewSnapshot snapshot, ReviewServices services, Review review, Revision revision)
      throws IOException {
    NewComment.Builder comment =
        NewComment.newBuilder().setBody(PullRequests.requireField("body", body));
    if (resolved != null) {
      comment.setResolved(resolved);
    }
    if (inReplyTo != null) {
      return comment.setReplyToId(inReplyTo).build();
    }
    CommentAnchor.Builder anchor =
        comment
            .getAnchorBuilder()
            .setRevision(revision.getNumber())
            .setPath(PullRequests.requireField("path", path));
    if (line != null) {
      if (startLine != null && startSide != null && parseSide(startSide) != parseSide(side)) {
        throw HttpError.invalid("start_side and side must be equal");
      }
      anchor
          .setSide(parseSide(side))
          .setLine(line)
          .setStartLine(requireNonNullElse(startLine, line));
    } else if (position != null) {
      CommitRange range = services.ranges().getRange(snapshot, review, revision);
      anchor.mergeFrom(
          PatchPositions.read(snapshot.reader(), services.diffs(), range, anchor.getPath())
              .findLine(position)
              .orElseThrow(() ->
                  HttpError.invalid(
                      "position %d is not a line in the patch of %s".formatted(position, path))));
    }
    return comment.build();
  }

  private static Side parseSide(@Nullable String side) {
    return Parameters.parseChoice(
        "side", requireNonNullElse(side, "RIGHT"), Map.of("LEFT", Side.OLD, "RIGHT", Side.NEW));
  }
}
