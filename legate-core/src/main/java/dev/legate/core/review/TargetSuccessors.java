package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Finds the branch that takes the place of a review's target after that was renamed or merged. The
 * answer follows from stored state, so the review's owner can act on it at any later time.
 */
public record TargetSuccessors(ReviewView view) {
  /** Names can be reused, so the steps can form a cycle. */
  private static final int MAX_STEP_COUNT = 32;

  /**
   * A review's next target.
   *
   * @param renamed whether it is the same branch under another name
   * @param actor who renamed or merged the former target
   */
  public record Successor(String branch, boolean renamed, Actor actor) {}

  /** Moves {@code review} to the successor of its target, if there is one. */
  static void followTarget(CommandContext context, Review review) {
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
    return exists(branch) && findMergedReview(branch).isEmpty()
        ? List.of()
        : view.listOpenByTarget(branch).stream()
            .filter(review -> findSuccessor(review).isPresent())
            .toList();
  }

  /** Returns empty if the target is current, or if {@code review} cannot target its successor. */
  public Optional<Successor> findSuccessor(Review review) {
    if (!Reviews.isOpen(review)) {
      return Optional.empty();
    }
    Optional<Successor> step = findStep(review, review.getTargetBranch());
    boolean renamed = true;
    for (int count = 0; step.isPresent() && count < MAX_STEP_COUNT; count++) {
      String branch = step.get().branch();
      renamed &= step.get().renamed();
      if (exists(branch)) {
        return isValidTarget(review, branch)
            ? Optional.of(new Successor(branch, renamed, step.get().actor()))
            : Optional.empty();
      }
      step = findStep(review, branch);
    }
    return Optional.empty();
  }

  /** A merge into a branch whose own merge is under way or done would not get any further. */
  Optional<MergeBlocker> findBlocker(Review review) {
    String target = review.getTargetBranch();
    if (!exists(target) || isProtected(target)) {
      return Optional.empty();
    }
    return findSuccessor(review)
        .map(successor ->
            "%s was merged, and the review is about to move to %s"
                .formatted(target, successor.branch()))
        .or(() ->
            view.listOpenBySource(target).stream()
                .filter(Review::hasLoan)
                .findFirst()
                .map(parent ->
                    "the target %s has a pending merge in #%d"
                        .formatted(target, parent.getNumber())))
        .map(message -> new MergeBlocker(MergeBlocker.Kind.STALE, message));
  }

  private Optional<Successor> findStep(Review review, String branch) {
    Optional<RefHistoryEntry> rename =
        findLastUpdate(branch).filter(update -> !update.getRenamedTo().isEmpty());
    if (rename.isPresent()) {
      return Optional.of(
          new Successor(
              RefNames.shortenBranch(rename.get().getRenamedTo()),
              /* renamed= */ true,
              toActor(rename.get().getUserId(), rename.get().getUser())));
    }
    return findMergedReview(branch)
        .filter(parent -> !exists(branch) || (isTopicBranch(parent) && isStacked(review, parent)))
        .map(parent ->
            new Successor(
                parent.getTargetBranch(),
                /* renamed= */ false,
                toActor(parent.getClosedBy().getId(), parent.getClosedBy().getLogin())));
  }

  /** Returns the latest review that merged the last tip of {@code branch}, if that is obsolete. */
  private Optional<Review> findMergedReview(String branch) {
    if (exists(branch) && (isProtected(branch) || !view.listOpenBySource(branch).isEmpty())) {
      return Optional.empty();
    }
    return findLastUpdate(branch).stream()
        .map(update -> update.getNewId().isEmpty() ? update.getOldId() : update.getNewId())
        .flatMap(tipId ->
            view.listByHead(tipId).stream().filter(other -> Reviews.getHeadId(other).equals(tipId)))
        .filter(other ->
            other.getState() == Review.State.MERGED && other.getSourceBranch().equals(branch))
        .max(Comparator.comparing(Review::getClosed, StampOrder.ASCENDING));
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
                      && update.getTimeMillis() < merged.getCreated().getTimeMillis());
            });
    RefHistoryEntry creation = oldest.get();
    if (creation == null || creation.getMerge()) {
      return false;
    }
    long createdMillis = creation.getTimeMillis();
    List<RefHistoryEntry> targetHistory = getRefs().listHistory(Reviews.getTargetRef(merged), 1, 1);
    return targetHistory.stream().allMatch(first -> first.getTimeMillis() <= createdMillis)
        && view
            .listIndexed(ReviewIndex.bySource(merged.getSourceBranch()).add(merged.getStateValue()))
            .stream()
            .noneMatch(other ->
                other.getNumber() != merged.getNumber()
                    && other.getClosed().getTimeMillis() > createdMillis);
  }

  /** Returns whether {@code review} had its target before {@code parent} merged. */
  private boolean isStacked(Review review, Review parent) {
    String target = review.getCurrentRevision().getTargetBranch();
    return view.listLatestRevisions(review.getNumber(), MAX_STEP_COUNT).stream()
        .takeWhile(revision -> revision.getTargetBranch().equals(target))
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

  private Optional<RefHistoryEntry> findLastUpdate(String branch) {
    String ref = RefNames.BRANCH_PREFIX + branch;
    return getRefs().listHistory(ref, getRefs().getState(ref).getVersion(), 1).stream().findFirst();
  }

  private boolean exists(String branch) {
    return getRefs().find(RefNames.BRANCH_PREFIX + branch).isPresent();
  }

  private boolean isProtected(String branch) {
    return view.project().isProtected(RefNames.BRANCH_PREFIX + branch);
  }

  private RefView getRefs() {
    return view.project().refs();
  }

  private static Actor toActor(long userId, String login) {
    return Actor.newBuilder().setUserId(userId).setLogin(login).build();
  }
}
