package dev.legate.core.review.branch;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewOrBuilder;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.Branches;
import dev.legate.core.ref.Protection;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rules for the branch that a review is merged into. */
public final class ReviewTargets {
  private ReviewTargets() {}

  /** Records in {@code revision} the branch that now has the name of {@code review}'s target. */
  public static void bindTarget(
      CommandContext context, ReviewOrBuilder review, Revision.Builder revision) {
    RefState target = context.view().refs().getState(Reviews.getTargetRef(review));
    revision
        .setTargetBranch(review.getTargetBranch())
        .setTargetVersion(target.getVersion())
        .setTarget(Branches.getIdentity(target))
        // A push must succeed after the target was deleted, so the last known tip stands in.
        .setTargetTipId(
            target.getObjectId().isEmpty()
                ? review.getCurrentRevision().getTargetTipId()
                : target.getObjectId());
  }

  /** Like {@link #bindTarget}, but keeps a target that is deleted or has yet to be followed. */
  public static void inheritTarget(
      CommandContext context, Review review, Revision.Builder revision) {
    bindTarget(context, review, revision);
    if (!review.hasCurrentRevision()) {
      return;
    }
    ReviewBranches branches = new ReviewBranches(new ReviewView(context.view()));
    Branch target = branches.getTarget(review);
    if (target.exists() && target.ref().equals(Reviews.getTargetRef(review))) {
      return;
    }
    if (target.exists()
        || context.view().refs().find(Reviews.getTargetRef(review)).isEmpty()
        || branches
            .findMergeOfTip(target)
            .filter(merged -> branches.isSourceOf(target, merged))
            .isPresent()) {
      revision
          .setTarget(target.identity())
          .setTargetVersion(review.getCurrentRevision().getTargetVersion())
          .setTargetTipId(
              target.exists() ? target.tipId() : review.getCurrentRevision().getTargetTipId());
    }
  }

  /** A merge moves the review's target, and can delete its source. */
  public static Optional<String> findQueueViolation(ProjectView view, ReviewOrBuilder review) {
    return Stream.of(Reviews.getTargetRef(review), Reviews.getSourceRef(review))
        .filter(ref -> Protection.isQueueRef(view, ref))
        .findFirst()
        .map(ref -> "only the merge queue writes %s, so no review can use it".formatted(ref));
  }

  public static void requireValid(CommandContext context, ReviewOrBuilder review) {
    requireValid(context.view(), review);
  }

  public static void requireValid(ProjectView view, ReviewOrBuilder review) {
    String target = review.getTargetBranch();
    if (view.refs().find(Reviews.getTargetRef(review)).isEmpty()) {
      throw new RefusedException(
          Code.INVALID, "the target branch %s does not exist".formatted(target));
    }
    findQueueViolation(view, review)
        .ifPresent(message -> {
          throw new RefusedException(Code.INVALID, message);
        });
    if (!Reviews.followsBranch(review)) {
      return;
    }
    if (target.equals(review.getSourceBranch())) {
      throw new RefusedException(
          Code.INVALID,
          "%s cannot be both the source and the target of a review".formatted(target));
    }
    List<Review> others =
        new ReviewView(view)
            .listOpenBySource(review.getSourceBranch()).stream()
                .filter(other -> other.getNumber() != review.getNumber())
                .toList();
    ReviewLimits.checkCount(
        "open reviews of one branch", others.size() + 1, ReviewLimits.MAX_BRANCH_REVIEW_COUNT);
    for (Review other : others) {
      if (other.getTargetBranch().equals(target)) {
        throw new RefusedException(
            Code.ALREADY_EXISTS,
            "review #%d from %s to %s is already open"
                .formatted(other.getNumber(), review.getSourceBranch(), target));
      }
    }
  }
}
