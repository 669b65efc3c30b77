package dev.legate.core.review.merge;

import static com.google.common.base.Preconditions.checkState;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewLoan;
import dev.legate.core.review.ReviewWriter;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.BranchReviews;
import java.util.Optional;

/**
 * Separates a review from its source branch's lease for a merge at another site. The branch stays
 * writable meanwhile, and the review catches up with it once one site owns both again.
 */
public final class ReviewLoans {
  private ReviewLoans() {}

  /** Makes the review a scope of its own. The caller sets that scope's row in the same record. */
  public static void startLoan(CommandContext context, Review review) {
    long sourceVersion = context.view().refs().getState(Reviews.getSourceRef(review)).getVersion();
    ReviewWriter writer = ReviewWriter.open(context, review);
    writer.setLoan(ReviewLoan.newBuilder().setSourceVersion(sourceVersion));
    writer.commit();
  }

  /** Applies to the review what happened to its branch, and to the branch what the merge asked. */
  public static void endLoan(CommandContext context, Review review) {
    // These reads also keep a later handoff of either scope from overtaking this record.
    checkState(
        LentReviews.isReturned(context.view(), review),
        "review %s is still on loan",
        review.getNumber());
    Optional<RefHistoryEntry> update = findLastSourceUpdate(context.view(), review);
    ReviewWriter writer = ReviewWriter.open(context, review);
    writer.clearLoan();
    if (wasSourceDeleted(context.view(), review)) {
      writer.recordSourceDeletion();
    } else if (Reviews.isOpen(review)) {
      writer.advanceToSourceTip();
    }
    writer.commit();
    if (review.getLoan().getDeleteSourceBranch() && update.isEmpty()) {
      BranchReviews.deleteMergedSource(context, review);
    }
  }

  /** Returns the user on whose behalf {@link #endLoan} writes: the last pusher, or the merger. */
  public static Actor getEndingActor(ProjectView view, Review review) {
    Optional<RefHistoryEntry> update = findLastSourceUpdate(view, review);
    Actor.Builder actor = Actor.newBuilder();
    if (update.isEmpty()) {
      actor.setUserId(review.getClosedBy().getId()).setLogin(review.getClosedBy().getLogin());
    } else {
      actor.setUserId(update.get().getUserId()).setLogin(update.get().getUser());
    }
    return actor.build();
  }

  /** Refuses the merge of a head that this site knows to be superseded. */
  public static void requireSourceUnchanged(ProjectView view, Review review) {
    if (review.hasLoan()
        && Reviews.isOpen(review)
        && findLastSourceUpdate(view, review).isPresent()) {
      throw new RefusedException(
          Code.CONFLICT,
          "the source branch %s changed during the merge of review #%d"
              .formatted(review.getSourceBranch(), review.getNumber()));
    }
  }

  /** A branch that was created again under the same name is not the review's branch. */
  private static boolean wasSourceDeleted(ProjectView view, Review review) {
    return view
        .refs()
        .listHistory(
            Reviews.getSourceRef(review),
            review.getLoan().getSourceVersion() + 1,
            Integer.MAX_VALUE)
        .stream()
        .anyMatch(update -> update.getNewId().isEmpty());
  }

  private static Optional<RefHistoryEntry> findLastSourceUpdate(ProjectView view, Review review) {
    String ref = Reviews.getSourceRef(review);
    long version =
        Math.max(view.refs().getState(ref).getVersion(), review.getLoan().getSourceVersion() + 1);
    return view.refs().listHistory(ref, version, 1).stream().findFirst();
  }
}
