package dev.legate.core.review.branch;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.BranchIdentity;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.Branches;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.ReviewIndex;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.ReviewWriter;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.StampOrder;
import dev.legate.core.review.merge.MergeBlocker;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Finds the branch that takes the place of a review's target after that was renamed or merged. The
 * answer follows from stored state, so the review's owner can act on it at any later time.
 */
public record TargetSuccessors(ReviewView view) {
  /** Branches can be merged into each other, so the steps can form a cycle. */
  private static final int MAX_STEP_COUNT = 32;

  /**
   * A review's next target.
   *
   * @param renamed whether it is the same branch under another name
   * @param actor who renamed or merged the former target
   */
  public record Successor(String branch, boolean renamed, Actor actor) {}

  /** Moves {@code review} to the successor of its target, if there is one. */
  public static void followTarget(CommandContext context, Review review) {
    ReviewWriter writer = ReviewWriter.open(context, review);
    new TargetSuccessors(new ReviewView(context.view()))
        .findSuccessor(review)
        .ifPresent(successor -> {
          Reviews.requireNoLoan(review);
          if (successor.renamed()) {
            writer.renameBranch(review.getTargetBranch(), successor.branch());
          } else {
            writer.applyEdit(ReviewEdit.newBuilder().setTargetBranch(successor.branch()).build());
          }
        });
    writer.commit();
  }

  /** Returns the open reviews of the target {@code branch} for which it has a successor. */
  public List<Review> listOutdatedReviews(String branch) {
    return mayHaveSuccessor(branch)
        ? view.streamOpenByTarget(branch)
            .filter(review -> findSuccessor(review).isPresent())
            .toList()
        : List.of();
  }

  /** Saves reading the reviews of a branch that is neither a later one of its name nor merged. */
  private boolean mayHaveSuccessor(String branch) {
    RefState state = getRefs().getState(RefNames.BRANCH_PREFIX + branch);
    return !exists(branch)
        || state.getRecreationVersion() > 0
        || findMergeOfTip(
                new Branches(view.project().tables()).getBranch(Branches.getIdentity(state)))
            .isPresent();
  }

  /** Returns empty if the target is current, or if {@code review} cannot target its successor. */
  public Optional<Successor> findSuccessor(Review review) {
    if (!Reviews.isOpen(review)) {
      return Optional.empty();
    }
    Branch target = getBranches().getTarget(review);
    Optional<Successor> successor;
    if (!target.exists()) {
      successor = findLastMerge(target).flatMap(this::findDestination);
    } else if (target.getName().equals(review.getTargetBranch())) {
      successor =
          findParentMerge(review, target)
              .filter(parent -> getBranches().isSourceOf(target, parent))
              .flatMap(this::findDestination)
              .filter(next -> !next.branch().equals(target.getName()));
    } else {
      RefHistoryEntry rename = target.lastDeletion();
      successor =
          Optional.of(
              new Successor(
                  target.getName(),
                  /* renamed= */ true,
                  toActor(rename.getUserId(), rename.getUser())));
    }
    return successor.filter(next -> isValidTarget(review, next.branch()));
  }

  /**
   * Blocks a merge into another branch with the target's name, and one into a branch whose own
   * merge is under way or done, which would not get any further.
   */
  public Optional<MergeBlocker> findBlocker(Review review) {
    String target = review.getTargetBranch();
    if (getBranches().isTargetReplaced(review)) {
      String remedy =
          findSuccessor(review)
              .filter(_ -> mayHaveSuccessor(target))
              .map(successor -> "the review is about to move to " + successor.branch())
              .orElse("push a revision or set the target again");
      return Optional.of(
          new MergeBlocker(
              MergeBlocker.Kind.STALE,
              "the target's name %s now belongs to another branch; %s".formatted(target, remedy)));
    }
    if (!exists(target) || isProtected(target)) {
      return Optional.empty();
    }
    return findSuccessor(review)
        .map(successor ->
            "%s was merged, and the review is about to move to %s"
                .formatted(target, successor.branch()))
        .or(() ->
            findAmbiguousMerge(review)
                .map(parent ->
                    "the target %s was deleted, created again and merged in #%d; choose another target"
                        .formatted(target, parent.getNumber())))
        .or(() ->
            view.listOpenBySource(target).stream()
                .filter(Review::hasLoan)
                .findFirst()
                .map(parent ->
                    "the target %s has a pending merge in #%d"
                        .formatted(target, parent.getNumber())))
        .map(message -> new MergeBlocker(MergeBlocker.Kind.STALE, message));
  }

  /** Returns the merge of a restored target that could also be that of an unrelated branch. */
  private Optional<Review> findAmbiguousMerge(Review review) {
    Branch target = getBranches().getTarget(review);
    return findParentMerge(review, target)
        .filter(parent -> !getBranches().isSourceOf(target, parent));
  }

  /** Returns the merge that has made the existing {@code target} of {@code review} obsolete. */
  private Optional<Review> findParentMerge(Review review, Branch target) {
    return findMergeOfTip(target)
        .filter(parent -> isTopicBranch(parent) && isStacked(review, parent));
  }

  private Optional<Review> findLastMerge(Branch deleted) {
    return getBranches()
        .findMergeOfTip(deleted)
        .filter(merged -> getBranches().isSourceOf(deleted, merged));
  }

  /** Follows merges from {@code first} until a branch that exists. */
  private Optional<Successor> findDestination(Review first) {
    Optional<Review> merged = Optional.of(first);
    for (int count = 0; merged.isPresent() && count < MAX_STEP_COUNT; count++) {
      Branch target = getBranches().getTarget(merged.get());
      if (target.exists()) {
        ReviewUser user = merged.get().getClosedBy();
        return Optional.of(
            new Successor(
                target.getName(), /* renamed= */ false, toActor(user.getId(), user.getLogin())));
      }
      merged = findLastMerge(target);
    }
    return Optional.empty();
  }

  /** Returns the review that merged the tip of the existing {@code branch}, if it is unused. */
  private Optional<Review> findMergeOfTip(Branch branch) {
    return isProtected(branch.getName()) || !view.listOpenBySource(branch.getName()).isEmpty()
        ? Optional.empty()
        : getBranches().findMergeOfTip(branch);
  }

  /**
   * A long-lived branch keeps its reviews. It predates its target, or it has been the source or the
   * target of a merge before {@code merged} was opened.
   */
  private boolean isTopicBranch(Review merged) {
    AtomicReference<RefHistoryEntry> oldest = new AtomicReference<>();
    getRefs()
        .scanHistoryBackward(
            Reviews.getSourceRef(merged),
            update -> {
              oldest.set(update);
              return !update.getOldId().isEmpty()
                  && !(update.getMerge()
                      && RefView.getLogicalTime(update) < merged.getCreated().getLogicalTime());
            });
    RefHistoryEntry creation = oldest.get();
    // The age and the earlier merges of an imported branch are unknown.
    if (creation == null || creation.getMerge() || creation.getImported()) {
      return false;
    }
    long creationTime =
        creation.getRenamedFrom().isEmpty()
            ? RefView.getLogicalTime(creation)
            : getCreationTime(getBranches().getSource(merged, merged.getCurrentRevision()));
    return getCreationTime(getBranches().getTarget(merged)) <= creationTime
        && view
            .listIndexed(ReviewIndex.bySource(merged.getSourceBranch()).add(merged.getStateValue()))
            .stream()
            .noneMatch(other ->
                other.getNumber() != merged.getNumber()
                    && other.getClosed().getLogicalTime() > creationTime);
  }

  /** Returns the logical time of the creation of {@code branch}. */
  private long getCreationTime(Branch branch) {
    BranchIdentity identity = branch.identity();
    return getRefs().listHistory(identity.getRef(), Math.max(1, identity.getVersion()), 1).stream()
        .mapToLong(RefView::getLogicalTime)
        .findFirst()
        .orElse(0);
  }

  /** Returns whether {@code review} had its target before {@code parent} merged. */
  private boolean isStacked(Review review, Review parent) {

    return view.listLatestRevisions(review.getNumber(), MAX_STEP_COUNT).stream()
        .takeWhile(
            revision -> getBranches().hasSameTarget(review, revision, review.getCurrentRevision()))
        .anyMatch(revision ->
            StampOrder.ASCENDING.compare(revision.getCreated(), parent.getClosed()) < 0);
  }

  private boolean isValidTarget(Review review, String branch) {
    try {
      ReviewTargets.requireValid(view.project(), review.toBuilder().setTargetBranch(branch));
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  private boolean exists(String branch) {
    return getRefs().find(RefNames.BRANCH_PREFIX + branch).isPresent();
  }

  private boolean isProtected(String branch) {
    return view.project().isProtected(RefNames.BRANCH_PREFIX + branch);
  }

  private ReviewBranches getBranches() {
    return new ReviewBranches(view);
  }

  private RefView getRefs() {
    return view.project().refs();
  }

  private static Actor toActor(long userId, String login) {
    return Actor.newBuilder().setUserId(userId).setLogin(login).build();
  }
}
