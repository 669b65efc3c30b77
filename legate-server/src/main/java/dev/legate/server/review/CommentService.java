package dev.legate.server.review;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.EditComment;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.comment.Drafts;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.TokenScope;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Publishes and edits comments and votes. Any site publishes them, also during a cut. */
public final class CommentService {
  private final ReviewStore store;
  private final ReviewUsers users;
  private final CommentAnchors anchors;
  private final DraftService drafts;
  private final BlockerDelivery delivery;

  CommentService(
      ReviewStore store,
      ReviewUsers users,
      CommentAnchors anchors,
      DraftService drafts,
      BlockerDelivery delivery) {
    this.delivery = delivery;
    this.store = store;
    this.users = users;
    this.anchors = anchors;
    this.drafts = drafts;
  }

  /**
   * Publishes all of {@code batch} or none of it. A summary removes equal parts of the user's
   * draft.
   *
   * @return the new comments, the summary or general comment first
   */
  @CanIgnoreReturnValue
  public List<Comment> publishComments(
      ProjectAccess access, int number, PublishComments batch, String requestId) {
    return publishBatch(
        access,
        number,
        requestId,
        snapshot -> {
          PublishComments prepared = prepareBatch(snapshot, access, number, batch);
          ReviewCommand.Builder command = ReviewCommand.newBuilder().setPublish(prepared);
          if (batch.getVerdict() != Verdict.NO_VERDICT || batch.getSummary()) {
            ReviewDraft draft =
                Drafts.getDraft(snapshot.project(), number, access.principal().id());
            DraftService.planWrite(
                    snapshot, access, number, DraftService.subtractBatch(draft, prepared))
                .ifPresent(command::setWriteDraft);
          }
          return command;
        });
  }

  /**
   * Publishes the user's draft comments with a summary, and empties the draft in the same record.
   *
   * @param revision the revision that the user reviewed, or 0 for the current one
   * @param targetTipId the target's tip against which the user saw it, or empty for the current one
   * @return the new comments, the summary first
   */
  @CanIgnoreReturnValue
  public List<Comment> publishDraft(
      ProjectAccess access,
      int number,
      String body,
      Verdict verdict,
      int revision,
      String targetTipId,
      String requestId) {
    return publishBatch(
        access,
        number,
        requestId,
        snapshot -> {
          ReviewDraft draft = Drafts.getDraft(snapshot.project(), number, access.principal().id());
          PublishComments batch =
              PublishComments.newBuilder()
                  .setSummary(true)
                  .setBody(body)
                  .setVerdict(verdict)
                  .setRevision(revision)
                  .setBaseId(
                      targetTipId.isEmpty() || verdict != Verdict.APPROVE
                          ? ""
                          : anchors.getShownBaseId(snapshot, number, revision, targetTipId))
                  .addAllComments(draft.getCommentsList())
                  .build();
          ReviewCommand.Builder command =
              ReviewCommand.newBuilder().setPublish(prepareBatch(snapshot, access, number, batch));
          DraftService.planWrite(snapshot, access, number, ReviewDraft.getDefaultInstance())
              .ifPresent(command::setWriteDraft);
          return command;
        });
  }

  private List<Comment> publishBatch(
      ProjectAccess access,
      int number,
      String requestId,
      ReviewStore.Query<ReviewCommand.Builder> planCommand) {
    ReviewCommand.Builder command = store.read(access.projectId(), planCommand).setNumber(number);
    // A vote counts by the permission of its account, which must not exceed the credential's.
    if (command.getPublish().getVerdict() != Verdict.NO_VERDICT
        && !access.has(Permission.WRITE)
        && users.hasPermission(access.project(), access.principal().id(), Permission.WRITE)) {
      access.principal().requireScope(TokenScope.REPO);
      throw new RefusedException(
          Code.FORBIDDEN,
          "a vote with your account's write permission needs the scopes repo and site_admin");
    }
    ReviewResult result = store.execute(access, command, requestId).getReviews(0);
    List<Comment> published =
        store.readResult(
            access.projectId(),
            snapshot ->
                result.getCreatedIdsList().stream()
                    .map(id -> snapshot.reviews().findComment(id).orElseThrow())
                    .toList());
    if (published.getFirst().getVerdict() == Verdict.REQUEST_CHANGES) {
      delivery.awaitWriters(access.projectId(), number, "your request for changes");
    }
    return published;
  }

  /** Adds the comments of {@code batch} to the user's draft, and makes its body the draft's. */
  public void saveDraft(
      ProjectAccess access,
      int number,
      PublishComments batch,
      int ambiguousRevision,
      String requestId) {
    drafts.saveBatch(
        access,
        number,
        store.read(access.projectId(), snapshot -> prepareBatch(snapshot, access, number, batch)),
        ambiguousRevision,
        requestId);
  }

  @CanIgnoreReturnValue
  public Comment editComment(ProjectAccess access, long commentId, String body, String requestId) {
    EditComment.Builder edit = EditComment.newBuilder().setCommentId(commentId).setBody(body);
    store.execute(access, createCommand(access, commentId).setEditComment(edit), requestId);
    return store.readResult(
        access.projectId(), snapshot -> snapshot.reviews().findComment(commentId).orElseThrow());
  }

  public void deleteComment(ProjectAccess access, long commentId, String requestId) {
    store.execute(
        access, createCommand(access, commentId).setDeleteCommentId(commentId), requestId);
  }

  /** Resolves or reopens a thread. {@code thread_id} may name any of its comments. */
  public void resolveThread(
      ProjectAccess access, int number, ThreadResolution resolution, String requestId) {
    store.execute(
        access,
        ReviewCommand.newBuilder().setNumber(number).setResolveThread(resolution),
        requestId);
  }

  private PublishComments prepareBatch(
      ReviewSnapshot snapshot, ProjectAccess access, int number, PublishComments batch)
      throws IOException {
    ReviewLimits.checkCount(
        "comments in one batch", batch.getCommentsCount(), ReviewLimits.MAX_BATCH_COMMENT_COUNT);
    Review review = snapshot.reviews().getReview(number);
    // A later revision, which this user has not seen, may arrive before the command runs.
    int revision = snapshot.reviews().getRevision(review, batch.getRevision()).getNumber();
    PublishComments.Builder prepared =
        batch.toBuilder()
            .setRevision(revision)
            .setBaseId(
                batch.getBaseId().isEmpty()
                    ? anchors.getBaseId(
                        snapshot, review, snapshot.reviews().getRevision(review, revision))
                    : batch.getBaseId());
    for (NewComment.Builder comment : prepared.getCommentsBuilderList()) {
      if (comment.getReplyToId() == 0) {
        CommentAnchor anchor =
            CommentAnchor.newBuilder().setRevision(revision).mergeFrom(comment.getAnchor()).build();
        comment.setAnchor(anchors.validateAnchor(snapshot, review, anchor));
      }
    }
    Stream<String> bodies =
        Stream.concat(
            Stream.of(batch.getBody()), batch.getCommentsList().stream().map(NewComment::getBody));
    return prepared
        .clearMentionedUsers()
        .addAllMentionedUsers(users.listMentioned(access.project(), bodies))
        .build();
  }

  /** Accepts a deleted comment, so that a repeated request reaches its deduplication. */
  private ReviewCommand.Builder createCommand(ProjectAccess access, long commentId) {
    Comment comment =
        store.read(
            access.projectId(),
            snapshot ->
                snapshot
                    .reviews()
                    .findComment(commentId)
                    .orElseGet(() -> snapshot.reviews().getComment(commentId)));
    return ReviewCommand.newBuilder().setNumber(comment.getReviewNumber());
  }
}
