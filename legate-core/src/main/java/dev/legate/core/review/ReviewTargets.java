package dev.legate.core.review;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewOrBuilder;
import dev.legate.core.ref.Protection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rules for the branch that a review is merged into. */
final class ReviewTargets {
  private ReviewTargets() {}

  /** A push must succeed after its review's target was deleted, so the last known tip stands in. */
  static String findTip(ProjectView view, ReviewOrBuilder review) {
    return view.refs()
        .find(Reviews.getTargetRef(review))
        .map(RefState::getObjectId)
        .orElse(review.getCurrentRevision().getTargetTipId());
  }

  /** A merge moves the review's target, and can delete its source. */
  static Optional<String> findQueueViolation(ProjectView view, ReviewOrBuilder review) {
    return Stream.of(Reviews.getTargetRef(review), Reviews.getSourceRef(review))
        .filter(ref -> Protection.isQueueRef(view, ref))
        .findFirst()
        .map(ref -> "only the merge queue writes %s, so no review can use it".formatted(ref));
  }

  static void requireValid(ProjectView view, ReviewOrBuilder review) {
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
