package dev.legate.server.review;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.OutcomeUnknownException;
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
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.TokenScope;
import java.io.IOException;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Publishes and edits comments and votes. All but a vote work at any site during a cut. */
public final class CommentService {
  private final ReviewStore store;
  private final ReviewUsers users;
  private final CommentAnchors anchors;
  private final DraftService drafts;
  private final VoteQueue voteQueue;
  private final Clock clock;

  public CommentService(
      ReviewStore store,
      ReviewUsers users,
      CommentAnchors anchors,
      DraftService drafts,
      VoteQueue voteQueue,
      Clock clock) {
    this.clock = clock;
    this.voteQueue = voteQueue;
    this.store = store;
    this.users = users;
    this.anchors = anchors;
    this.drafts = drafts;
  }

  /**
   * Publishes all of {@code batch} or none of it. A vote that gets no answer from the review's
   * owner is kept, with its comments, as the user's draft.
   *
   * @return the new comments, the summary or general comment first
   */
  @CanIgnoreReturnValue
  public List<Comment> publishComments(
      ProjectAccess access, int number, PublishComments batch, String requestId) {
    return publishBatch(access, number, batch, /* mayQueue= */ false, requestId);
  }

  private List<Comment> publishBatch(
      ProjectAccess access, int number, PublishComments batch, boolean mayQueue, String requestId) {
    boolean votes = batch.getVerdict() != Verdict.NO_VERDICT;
    // A vote counts by the permission of its account, which must not exceed the credential's.
    if (votes
        && !access.has(Permission.WRITE)
        && users.hasPermission(access.project(), access.principal().id(), Permission.WRITE)) {
      access.principal().requireScope(TokenScope.REPO);
      throw new RefusedException(
          Code.FORBIDDEN,
          "a vote with your account's write permission needs the scopes repo and site_admin");
    }
    PublishComments identified = votes ? DraftService.assignIds(batch, requestId) : batch;
    record Publication(PublishComments batch, boolean isRepeat) {}
    Publication publication =
        store.read(
            access.projectId(),
            snapshot ->
                new Publication(
                    prepareBatch(snapshot, access, number, identified),
                    snapshot.project().log().findResult(requestId).isPresent()));
    PublishComments prepared = publication.batch();
    ReviewResult result;
    try {
      result =
          votes
              ? castVote(access, number, prepared, mayQueue, requestId)
              : executeBatch(access, number, prepared, requestId);
    } catch (RefusedException e) {
      if (e.getCode() != Code.SITE_DISCONNECTED) {
        throw e;
      }
      throw new RefusedException(
          e.getRefusal().toBuilder()
              .setMessage(
                  e.getMessage()
                      + (votes
                          ? "; to queue the vote, use the review's page or `legate review`"
                          : "; your drafts may have reached it with your earlier vote, so they stay saved until the link returns"))
              .build());
    } catch (OutcomeUnknownException e) {
      throw votes ? keepUnconfirmed(access, number, prepared, e) : e;
    }
    List<Comment> published =
        store.readResult(
            access.projectId(),
            snapshot ->
                result.getCreatedIdsList().stream()
                    .map(id -> snapshot.reviews().findComment(id).orElseThrow())
                    .toList());
    // A draft that exists at the repeat of a vote which came from no draft is a later one.
    boolean precedesDraft = publication.isRepeat() && batch.getDraftId() == 0;
    if (!precedesDraft && (votes || prepared.getSummary())) {
      drafts.removePublished(access, number, prepared, published);
    }
    return result.getVoteQueued() ? List.of() : published;
  }

  private ReviewResult castVote(
      ProjectAccess access, int number, PublishComments vote, boolean mayQueue, String requestId) {
    voteQueue.sendVotes(access.projectId(), number);
    try {
      return executeBatch(access, number, vote, requestId);
    } catch (RefusedException e) {
      if (e.getCode() != Code.SITE_DISCONNECTED || !mayQueue) {
        throw e;
      }
      return executeBatch(access, number, vote.toBuilder().setQueue(true).build(), requestId);
    }
  }

  private ReviewResult executeBatch(
      ProjectAccess access, int number, PublishComments batch, String requestId) {
    return store
        .execute(access, ReviewCommand.newBuilder().setNumber(number).setPublish(batch), requestId)
        .getReviews(0);
  }

  /**
   * Publishes the user's draft comments with a summary.
   *
   * @param revision the revision that the user reviewed, or 0 for the current one
   * @param targetTipId the target's tip against which the user saw it, or empty for the current one
   * @param mayQueue whether a vote is queued, instead of refused, if the owner is disconnected
   * @return the new comments, or none if the vote was queued
   */
  @CanIgnoreReturnValue
  public List<Comment> publishDraft(
      ProjectAccess access,
      int number,
      String body,
      Verdict verdict,
      int revision,
      String targetTipId,
      boolean mayQueue,
      String requestId) {
    ReviewDraft draft =
        store.read(
            access.projectId(),
            snapshot -> DraftService.getDraft(snapshot.project(), number, access.principal().id()));
    boolean hasComments = draft.getCommentsCount() > 0;
    PublishComments batch =
        PublishComments.newBuilder()
            .setSummary(true)
            .setBody(body)
            .setVerdict(verdict)
            .setRevision(revision)
            .setBaseId(
                targetTipId.isEmpty() || verdict != Verdict.APPROVE
                    ? ""
                    : store.read(
                        access.projectId(),
                        snapshot ->
                            anchors.getShownBaseId(snapshot, number, revision, targetTipId)))
            .addAllComments(draft.getCommentsList())
            // Two pages that publish the same comments at once must agree on the summary's ID.
            .setDraftId(
                draft.getDraftId() == 0 && hasComments
                    ? draft.getComments(0).getDraftId()
                    : draft.getDraftId())
            .setUnconfirmed(draft.getUnconfirmed() && hasComments)
            .build();
    return publishBatch(access, number, batch, mayQueue, requestId);
  }

  private OutcomeUnknownException keepUnconfirmed(
      ProjectAccess access, int number, PublishComments batch, OutcomeUnknownException failure) {
    try {
      drafts.saveBatch(
          access,
          number,
          batch.toBuilder().setUnconfirmed(true).build(),
          /* ambiguousRevision= */ 0,
          /* requestId= */ "");
    } catch (RefusedException e) {
      // A refusal would deny that the vote may have arrived.
      failure.addSuppressed(e);
      return failure;
    }
    return new OutcomeUnknownException(
        failure.getMessage()
            + "; the vote was saved as your draft, and publishing it again duplicates nothing",
        failure);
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
    // The owner may already have a later revision, which this user has not seen.
    int revision = snapshot.reviews().getRevision(review, batch.getRevision()).getNumber();
    PublishComments.Builder prepared =
        batch.toBuilder()
            .setRevision(revision)
            .setVoteLogicalTime(
                Math.max(
                    snapshot.project().log().state().getLogicalTime(),
                    TimeUnit.MILLISECONDS.toMicros(clock.millis())))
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
