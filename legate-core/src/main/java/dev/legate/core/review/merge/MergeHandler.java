package dev.legate.core.review.merge;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.Scopes;
import dev.legate.core.mergequeue.AutoMerges;
import dev.legate.core.proto.CommitMerge;
import dev.legate.core.proto.DirectMerge;
import dev.legate.core.proto.LowerMerge;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.ref.Refs;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.ReviewWriter;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.BranchReviews;
import dev.legate.core.review.vote.DismissedVeto;
import java.util.ArrayList;
import java.util.List;

/** Commits a merge: the target, the reviews and the return of their leases in one record. */
public final class MergeHandler {
  private MergeHandler() {}

  /** Changes only the review, because its target already has the commits. */
  public static void recordDirectMerge(CommandContext context, Review review, DirectMerge merge) {
    ReviewWriter writer = ReviewWriter.open(context, review);
    Reviews.requireNoLoan(review);
    if (!Reviews.acceptsDirectMerge(review)
        || review.getCurrentRevision().getNumber() != merge.getRevision()) {
      throw new RefusedException(
          Code.CONFLICT,
          "review #%d is no longer open at revision %d"
              .formatted(review.getNumber(), merge.getRevision()));
    }
    writer.markMerged(merge.getOldTargetId(), merge.getNewTargetId(), merge.getBaseId());
    if (merge.getHasPostdatedCommit()) {
      writer.markPostdatedMerge();
    }
    writer.commit();
  }

  public static void commitMerge(CommandContext context, Review review, CommitMerge merge) {
    ReviewView view = new ReviewView(context.view());
    context.requireOwner(Reviews.getTargetRef(review));
    List<Review> stack = new ArrayList<>();
    merge.getLowerMergesList().forEach(lower -> stack.add(view.getReview(lower.getNumber())));
    stack.add(review);
    requireLeases(context, view, stack);
    for (LowerMerge lower : merge.getLowerMergesList()) {
      mergeReview(context, view.getReview(lower.getNumber()), lower.getMerge());
    }
    mergeReview(context, review, merge);
    BranchReviews.advance(
        context,
        review.getTargetBranch(),
        merge.getNewTargetId(),
        ReviewUpload.getDefaultInstance());
    if (merge.getDeleteSourceBranch() && !review.hasLoan()) {
      BranchReviews.deleteMergedSource(context, review);
    }
    stack.forEach(merged -> Placement.advanceMove(context, Scopes.ofReview(merged.getNumber())));
  }

  private static void requireLeases(CommandContext context, ReviewView view, List<Review> stack) {
    List<Review> foreignReviews =
        stack.stream().filter(review -> !view.getOwner(review).equals(context.site())).toList();
    if (!foreignReviews.isEmpty()) {
      Review first = foreignReviews.getFirst();
      throw RefusedException.forRequiredLeases(
          foreignReviews.stream().map(review -> Scopes.ofReview(review.getNumber())).toList(),
          "review #%d is owned by %s".formatted(first.getNumber(), view.getOwner(first)));
    }
  }

  private static void mergeReview(CommandContext context, Review review, CommitMerge merge) {
    ReviewView view = new ReviewView(context.view());
    // The tally was computed from this version and this target tip, outside the state machine.
    if (review.getVersion() != merge.getExpectedVersion()
        || !DismissedVeto.listTalliedVoteIds(context.view(), review)
            .equals(merge.getVoteIdsList())) {
      throw new RefusedException(
          Code.CONFLICT, "review #%d changed during the merge".formatted(review.getNumber()));
    }
    ReviewLoans.requireSourceUnchanged(context.view(), review);
    if (!merge.getAutoMergeSite().isEmpty()) {
      AutoMerges.requireActive(
          context, review, merge.getAutoMergeSite(), merge.getAutoMergeSequence());
    }
    List<MergeBlocker> blockers = MergeRules.listBlockers(view, review, merge.getTally());
    MergeRules.requireNoBlockers(review, blockers);
    if (!MergeRules.findQueuedCommit(view, review, merge.getAutoMergeSite()).stream()
        .allMatch(merge.getNewTargetId()::equals)) {
      throw new RefusedException(Code.CONFLICT, "the merge queue changed during the merge");
    }
    Refs.update(
        context,
        RefChange.newBuilder()
            .setName(Reviews.getTargetRef(review))
            .setOldId(merge.getOldTargetId())
            .setNewId(merge.getNewTargetId())
            .setMerge(true));

    ReviewWriter writer = ReviewWriter.open(context, review);
    writer.markMerged(merge.getOldTargetId(), merge.getNewTargetId(), merge.getBaseId());
    if (review.hasLoan()) {
      writer.setLoan(
          review.getLoan().toBuilder().setDeleteSourceBranch(merge.getDeleteSourceBranch()));
    }
    writer.commit();
  }
}
