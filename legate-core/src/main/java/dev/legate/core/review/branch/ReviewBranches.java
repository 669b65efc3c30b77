package dev.legate.core.review.branch;

import dev.legate.core.proto.BranchIdentity;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.Branches;
import dev.legate.core.review.ReviewIndex;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.StampOrder;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Finds the source and target branches of reviews, by the identities in their revisions. */
public record ReviewBranches(ReviewView view) {
  /** Returns the branch against which {@code revision} of {@code review} was made. */
  public Branch getTarget(Review review, Revision revision) {
    Branch target =
        revision.hasTarget()
            ? getBranches().getBranch(revision.getTarget())
            : new LegacyBranches(view, review).getTarget(revision);
    return target.exists() ? target : findReopenedSource(target).orElse(target);
  }

  public Branch getTarget(Review review) {
    return getTarget(review, review.getCurrentRevision());
  }

  /** Returns the branch whose tip {@code revision} was. The review must have a source branch. */
  public Branch getSource(Review review, Revision revision) {
    return revision.hasSource()
        ? getBranches().getBranch(revision.getSource())
        : new LegacyBranches(view, review).getSource(revision);
  }

  public boolean hasSameTarget(Review review, Revision first, Revision second) {
    return getTarget(review, first).hasIdentity(getTarget(review, second).identity());
  }

  /** Returns whether the name of {@code review}'s target now belongs to another branch. */
  public boolean isTargetReplaced(Review review) {
    return view.project()
        .refs()
        .find(Reviews.getTargetRef(review))
        .filter(state -> !getTarget(review).hasIdentity(Branches.getIdentity(state)))
        .isPresent();
  }

  /** Returns the reviews of the target of {@code revision}, from that revision on. */
  public List<Review> listReviewsOfTarget(Review review, Revision revision) {
    Branch target = getTarget(review, revision);
    // A review keeps the name that its source had when it ended, so its heads must find it too.
    return Stream.concat(
            Stream.of(revision.getTargetBranch(), target.getName())
                .distinct()
                .flatMap(name -> view.listIndexed(ReviewIndex.bySource(name)).stream()),
            Stream.of(revision.getTargetTipId(), target.tipId())
                .flatMap(id -> view.listByHead(id).stream()))
        .filter(parent -> isSourceOf(target, parent) && !precedesRevision(parent, review, revision))
        .distinct()
        .toList();
  }

  /**
   * Returns whether the head of {@code parent} was the target's tip only before {@code revision}.
   */
  private boolean precedesRevision(Review parent, Review review, Revision revision) {
    long version = new LegacyBranches(view, review).getTargetVersion(revision);
    return parent.getSourceBranch().equals(revision.getTargetBranch())
        && view.project()
            .refs()
            .streamHistory(Reviews.getSourceRef(parent), Math.max(1, version))
            .noneMatch(update -> update.getNewId().equals(Reviews.getHeadId(parent)));
  }

  /** Returns the latest review that merged the tip of {@code branch}, in any of its periods. */
  Optional<Review> findMergeOfTip(Branch branch) {
    return view.streamMergedByHead(branch.tipId())
        .filter(review ->
            Reviews.getHeadId(review).equals(branch.tipId())
                && Reviews.followsBranch(review)
                && branch.hasIdentity(getSource(review, review.getCurrentRevision()).identity()))
        .max(Comparator.comparing(Review::getClosed, StampOrder.ASCENDING));
  }

  /**
   * Returns whether {@code review} is of {@code branch}. Unrelated work from the same commit looks
   * like a restoration, so a review of an earlier period must have been reopened, and one of a
   * later period must have the restored tip as its head.
   */
  boolean isSourceOf(Branch branch, Review review) {
    int period = branch.identity().getRestorationCount();
    return Reviews.followsBranch(review)
        && view.listRevisions(review.getNumber()).stream()
            .map(revision -> getSource(review, revision).identity())
            .distinct()
            .filter(branch::hasIdentity)
            .anyMatch(source ->
                source.getRestorationCount() == period
                    || (source.getRestorationCount() < period
                        ? wasReopened(review)
                        : source.getRestoredTipId().equals(Reviews.getHeadId(review))));
  }

  private boolean wasReopened(Review review) {
    return view.streamEvents(review.getNumber())
        .anyMatch(event -> event.getKind() == ReviewEvent.Kind.REOPENED);
  }

  /**
   * Returns whether the target of {@code earlier} is that of {@code later}, or a chain of reviews
   * has merged it into that.
   *
   * @param containsCommit tests whether a review has merged a commit, or an edit of it. The chain
   *     must include the target's tip at {@code earlier}, which a force push can drop.
   */
  public boolean reachesTarget(
      Review review, Revision earlier, Revision later, BiPredicate<Review, String> containsCommit) {
    record Step(Review review, Revision revision, String tipId) {}

    BranchIdentity destination = getTarget(review, later).identity();
    Set<Integer> visitedNumbers = new HashSet<>();
    Deque<Step> steps = new ArrayDeque<>();
    steps.add(new Step(review, earlier, earlier.getTargetTipId()));
    while (!steps.isEmpty() && visitedNumbers.size() < ReviewLimits.MAX_STACK_SIZE) {
      Step step = steps.remove();
      if (getTarget(step.review(), step.revision()).hasIdentity(destination)) {
        return true;
      }
      listReviewsOfTarget(step.review(), step.revision()).stream()
          .filter(parent ->
              parent.getState() == Review.State.MERGED
                  && containsCommit.test(parent, step.tipId())
                  && visitedNumbers.add(parent.getNumber()))
          .forEach(parent ->
              steps.add(new Step(parent, parent.getCurrentRevision(), parent.getMergeCommitId())));
    }
    return false;
  }

  /** Reopening the review of a deleted branch restores that branch, at whichever commit. */
  private Optional<Branch> findReopenedSource(Branch deleted) {
    return view.listByHead(deleted.tipId()).stream()
        .filter(Reviews::followsBranch)
        .filter(parent ->
            view.listRevisions(parent.getNumber()).stream()
                .anyMatch(revision -> getSource(parent, revision).hasIdentity(deleted.identity())))
        .map(parent -> getSource(parent, parent.getCurrentRevision()))
        .filter(source -> !source.hasIdentity(deleted.identity()))
        .findFirst();
  }

  private Branches getBranches() {
    return new Branches(view.project().tables());
  }
}
