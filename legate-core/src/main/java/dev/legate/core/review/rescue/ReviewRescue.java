package dev.legate.core.review.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.OrphanDraft;
import dev.legate.core.proto.OrphanReviewChange;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.status.CommitStatuses;
import dev.legate.core.status.MissedStatuses;
import dev.legate.core.stream.Streams;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Keeps an orphan's changes of reviews, statuses and releases. They keep their stamps, which
 * identify them in both histories. The switch has no default, so each new kind of change needs a
 * decision.
 */
public final class ReviewRescue {
  private final RescueContext rescue;
  private final CommandContext context;
  private final ReviewView view;
  private final boolean refsReplayed;

  /** {@code refsReplayed} is true if the orphan has ref updates, and this history has them too. */
  public ReviewRescue(RescueContext rescue, boolean refsReplayed) {
    this.rescue = rescue;
    this.context = rescue.context();
    this.view = new ReviewView(context.view());
    this.refsReplayed = refsReplayed;
  }

  /** Returns whether the orphan closes {@code review} or renames its source, without a conflict. */
  public static boolean releasesSourceBranch(RescueContext rescue, Review review) {
    return rescue.orphan().getReviewChangesList().stream()
        .filter(late -> late.getReview().getCreated().equals(review.getCreated()))
        .filter(late -> late.getChange().hasUpdate())
        .anyMatch(late -> new ReviewUpdateRescue(rescue, late, true).releasesSourceBranch(review));
  }

  public void rescueChange(OrphanReviewChange late) {
    ReviewChange change = late.getChange();
    Optional<Review> review = RescuedReviews.findReview(view, late.getReview());
    switch (change.getKindCase()) {
      case UPDATE -> new ReviewUpdateRescue(rescue, late, refsReplayed).rescueUpdate(review);
      case COMMENT ->
          review.ifPresentOrElse(
              found ->
                  new CommentRescue(rescue, found, late.getReview())
                      .rescueComment(change.getComment()),
              () ->
                  rescue.listUnappliedEdit(
                      "comment on the missing review #%d: %s"
                          .formatted(change.getNumber(), change.getComment().getBody())));
      case RESOLUTION ->
          review
              .filter(found -> hasThread(found, change.getResolution().getThreadId()))
              .ifPresent(found -> rescueResolution(found, change));
      case ATTENTION -> review.ifPresent(found -> emitChange(found.getNumber(), change));
      case STATUS -> rescueStatus(change);
      case RELEASE -> new ReleaseRescue(rescue, late).rescueRelease();
      case ASSET -> new ReleaseRescue(rescue, late).rescueAsset();
      case AUTO_MERGE ->
          review
              .filter(found -> Reviews.isOpen(found) && !change.getAutoMerge().getCanceled())
              .filter(_ -> !change.getAutoMerge().getSubmitted())
              .ifPresent(found ->
                  RescuedReviews.addNotice(
                      rescue, found, "the request to merge when ready has ended"));
      case REGISTER_WRITE ->
          review.ifPresent(found ->
              new RegisterRescue(rescue, found, late.getReview())
                  .rescueWrite(change.getRegisterWrite()));
      case EVENT ->
          review.ifPresent(found ->
              new RegisterRescue(rescue, found, late.getReview()).rescueEvent(change.getEvent()));
      // A vote of format 5 goes with its summary comment.
      case LATEST_VOTE -> {}
      // The primary derives these again from its own state.
      case QUEUE_ENTRY, MERGE_PREVIEW_ID, PURGED_REVISION, COMPLETED_REVISION -> {}
      case KIND_NOT_SET ->
          throw new RefusedException(
              Code.UNAVAILABLE,
              "an orphan has a review change of an unknown kind; upgrade this site");
    }
  }

  /** Keeps the text of a draft. Its vote and its anchors need the revision that they were for. */
  public void rescueDraft(OrphanDraft late) {
    Review review = RescuedReviews.findReview(view, late.getReview()).orElse(null);
    if (review == null) {
      return;
    }
    IntFunction<Optional<Integer>> findRevision =
        revision ->
            revision == 0
                ? Optional.of(0)
                : RescuedReviews.findRevision(view, review, late.getReview(), revision);
    ReviewDraft.Builder draft = late.getDraft().toBuilder().clearComments();
    findRevision
        .apply(draft.getRevision())
        .ifPresentOrElse(draft::setRevision, () -> draft.clearRevision().clearVerdict());
    for (NewComment comment : late.getDraft().getCommentsList()) {
      Optional<Integer> revision = findRevision.apply(comment.getAnchor().getRevision());
      if (comment.getReplyToId() != 0 && hasThread(review, comment.getReplyToId())) {
        draft.addComments(comment);
      } else if (comment.getReplyToId() == 0 && revision.isPresent()) {
        draft.addComments(
            comment.toBuilder()
                .setAnchor(comment.getAnchor().toBuilder().setRevision(revision.get())));
      } else {
        draft.setBody(
            "%s\n\n%s: %s"
                .formatted(
                    draft.getBody(),
                    comment.hasAnchor() ? CommentRescue.formatAnchor(comment.getAnchor()) : "Reply",
                    comment.getBody())
                .strip());
      }
    }
    Drafts.writeForSite(
        context,
        late.getSite(),
        review.getNumber(),
        late.getUserId(),
        hasLaterRecord(late.getSite())
            ? mergeDrafts(
                Drafts.getAtSite(
                    context.view(), late.getSite(), review.getNumber(), late.getUserId()),
                draft.build())
            : draft.build());
  }

  /** Returns whether {@code site} has continued from other disks, and so may have a newer draft. */
  private boolean hasLaterRecord(String site) {
    return context.view().log().getApplied().getHeadsMap().entrySet().stream()
        .anyMatch(head ->
            Streams.getSite(head.getKey()).equals(site)
                && head.getValue().getSequence() >= rescue.orphan().getSequence());
  }

  private static ReviewDraft mergeDrafts(ReviewDraft current, ReviewDraft late) {
    if (current.equals(ReviewDraft.getDefaultInstance())) {
      return late;
    }
    ReviewDraft.Builder merged = current.toBuilder();
    late.getCommentsList().stream()
        .filter(comment -> !current.getCommentsList().contains(comment))
        .forEach(merged::addComments);
    return current.getBody().contains(late.getBody())
        ? merged.build()
        : merged.setBody((current.getBody() + "\n\n" + late.getBody()).strip()).build();
  }

  private boolean hasThread(Review review, long commentId) {
    return view.findComment(commentId)
        .filter(comment ->
            comment.getReviewNumber() == review.getNumber()
                && comment.getKind() == Comment.Kind.INLINE)
        .isPresent();
  }

  /** A failure only blocks merges, so it counts whoever reported it. */
  private void rescueStatus(ReviewChange change) {
    CommitStatus status = change.getStatus();
    if (!rescue.hasRole(Grant.Role.WRITE) && !CommitStatuses.isFailing(status)) {
      rescue.listUnappliedEdit(
          "status %s of commit %s".formatted(status.getContext(), status.getCommitId()));
    } else if (view.findStatus(status.getCommitId(), status.getId())
        .filter(stored -> stored.getCreated().equals(status.getCreated()))
        .isEmpty()) {
      emitChange(0, change);
      MissedStatuses.flagRescuedStatus(context, status);
    }
  }

  /** Reopening a thread only blocks merges, so it counts whoever did it. */
  private void rescueResolution(Review review, ReviewChange change) {
    if (rescue.hasRole(Grant.Role.READ) || !change.getResolution().getResolved()) {
      emitChange(review.getNumber(), change);
    } else {
      rescue.listUnappliedEdit(
          "resolution of the thread %d of review #%d"
              .formatted(change.getResolution().getThreadId(), review.getNumber()));
    }
  }

  private void emitChange(int number, ReviewChange change) {
    ReviewEmitter.emit(context, number, change.toBuilder());
  }
}
