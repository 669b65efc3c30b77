package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.http.Json;
import dev.legate.server.review.ThreadLocation;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/** Renders comments as GitHub's issue comments, review comments and reviews. */
final class CommentJson {
  private record PatchKey(CommitRange range, String path) {}

  /** A patch can take megabytes, and the comments of one file are usually adjacent. */
  private static final int MAX_CACHED_PATCH_COUNT = 4;

  private final RenderContext context;
  private final ReviewLinks links;
  private final Map<PatchKey, PatchPositions> patches = new HashMap<>();

  CommentJson(RenderContext context) {
    this.context = context;
    this.links = context.links();
  }

  ObjectNode renderComment(Comment comment) throws IOException {
    return switch (comment.getKind()) {
      case GENERAL, UNRECOGNIZED -> renderGeneral(comment);
      case INLINE -> renderInline(comment);
      case SUMMARY -> renderSummary(comment);
    };
  }

  ObjectNode renderFromHeader(Comment header) throws IOException {
    return renderComment(context.reviews().loadBody(header));
  }

  private ObjectNode renderGeneral(Comment comment) {
    return renderCommonFields(comment)
        .put("url", links.getApiUrl() + "/issues/comments/" + comment.getId())
        .put("issue_url", links.getIssueUrl(comment.getReviewNumber()));
  }

  private ObjectNode renderSummary(Comment comment) {
    Review review = context.reviews().getReview(comment.getReviewNumber());
    return renderPullFields(
            comment, links.getPullUrl(review.getNumber()) + "/reviews/" + comment.getId())
        .put(
            "state",
            GitHubStates.getVoteState(
                context.mergeChecker(), context.snapshot(), links.project(), comment))
        .put("commit_id", context.reviews().getRevision(review, comment.getRevision()).getHeadId())
        .put("submitted_at", ReviewLinks.formatTime(comment.getCreated()));
  }

  private ObjectNode renderInline(Comment comment) throws IOException {
    Review review = context.reviews().getReview(comment.getReviewNumber());
    CommentAnchor anchor = comment.getAnchor();
    Revision original = context.reviews().getRevision(review, anchor.getRevision());
    ThreadLocation location =
        context
            .services()
            .anchors()
            .locateAnchor(context.snapshot(), review, anchor, review.getCurrentRevision());
    Revision latest = location.outdated() ? original : review.getCurrentRevision();
    PatchPositions originalPatch =
        getPatch(
            context
                .services()
                .ranges()
                .getAnchorRange(context.snapshot(), review, original, anchor.getBaseId()),
            anchor.getPath());
    OptionalInt originalPosition = originalPatch.findPosition(anchor.getSide(), anchor.getLine());
    OptionalInt position =
        location.outdated()
            ? originalPosition
            : getPatch(
                    context.services().ranges().getAnchorRange(context.snapshot(), review, latest),
                    location.path())
                .findPosition(anchor.getSide(), location.line());
    ObjectNode object =
        renderPullFields(comment, links.getApiUrl() + "/pulls/comments/" + comment.getId())
            .put(
                "pull_request_review_id",
                comment.getSummaryId() == 0 ? null : Long.valueOf(comment.getSummaryId()))
            .put("path", location.outdated() ? anchor.getPath() : location.path())
            .put("commit_id", latest.getHeadId())
            .put("original_commit_id", original.getHeadId())
            .put(
                "diff_hunk",
                originalPosition.isEmpty()
                    ? ""
                    : originalPatch.formatExcerpt(originalPosition.getAsInt()))
            // GitHub also reports 1 for a comment that is outside the patch.
            .put("position", position.orElse(1))
            .put("original_position", originalPosition.orElse(1))
            .put("subject_type", anchor.getLine() == 0 ? "file" : "line");
    if (comment.getThreadId() != comment.getId()) {
      object.put("in_reply_to_id", comment.getThreadId());
    }
    if (anchor.getLine() != 0) {
      putLines(object, anchor, location);
    }
    return object;
  }

  static String formatSide(CommentAnchor.Side side) {
    return side == CommentAnchor.Side.OLD ? "LEFT" : "RIGHT";
  }

  /** An outdated comment has only its original lines. */
  private static void putLines(ObjectNode object, CommentAnchor anchor, ThreadLocation location) {
    boolean range = anchor.getStartLine() != anchor.getLine();
    object
        .put("side", formatSide(anchor.getSide()))
        .put("start_side", range ? formatSide(anchor.getSide()) : null)
        .put("original_line", anchor.getLine())
        .put("original_start_line", range ? Integer.valueOf(anchor.getStartLine()) : null)
        .put(
            "start_line",
            range && !location.outdated() ? Integer.valueOf(location.startLine()) : null);
    if (!location.outdated()) {
      object.put("line", location.line());
    }
  }

  private ObjectNode renderPullFields(Comment comment, String url) {
    String pullUrl = links.getPullUrl(comment.getReviewNumber());
    ObjectNode object =
        renderCommonFields(comment).put("url", url).put("pull_request_url", pullUrl);
    ObjectNode relations = object.putObject("_links");
    relations.putObject("self").put("href", url);
    relations.putObject("html").set("href", object.get("html_url"));
    relations.putObject("pull_request").put("href", pullUrl);
    return object;
  }

  private ObjectNode renderCommonFields(Comment comment) {
    return Json.object()
        .put("id", comment.getId())
        .put("node_id", GitHubJson.formatNodeId("Comment", comment.getId()))
        .put(
            "html_url", links.getHtmlUrl(comment.getReviewNumber()) + "#comment-" + comment.getId())
        .put("body", comment.getBody())
        .put("imported", !comment.getImportKey().isEmpty())
        .put("author_association", context.getAssociation(comment.getAuthor()))
        .put("created_at", ReviewLinks.formatTime(comment.getCreated()))
        .put(
            "updated_at",
            ReviewLinks.formatTime(
                comment.hasEdited() ? comment.getEdited() : comment.getCreated()))
        .set("user", links.renderUser(comment.getAuthor()));
  }

  private PatchPositions getPatch(CommitRange range, String path) throws IOException {
    PatchKey key = new PatchKey(range, path);
    PatchPositions patch = patches.get(key);
    if (patch == null) {
      if (patches.size() == MAX_CACHED_PATCH_COUNT) {
        patches.clear();
      }
      patch =
          PatchPositions.read(
              context.snapshot().reader(), context.services().diffs(), key.range(), path);
      patches.put(key, patch);
    }
    return patch;
  }
}
