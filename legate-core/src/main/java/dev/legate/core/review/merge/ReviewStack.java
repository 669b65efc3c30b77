package dev.legate.core.review.merge;

import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewIndex;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Follows dependencies between reviews. A review of one commit depends on the review of its parent
 * commit; a review of a branch is stacked on the open review of its target.
 *
 * <p>Reordering commits at two sites can produce a cycle, so every walk tracks what it has visited.
 */
public final class ReviewStack {
  private final ReviewView view;
  private final Set<Integer> visitedNumbers = new HashSet<>();

  public ReviewStack(ReviewView view) {
    this.view = view;
  }

  public List<Review> listAround(Review review) {
    List<Review> stack = listAncestors(review, _ -> true);
    int index = stack.size();
    stack.add(review);
    for (; index < stack.size(); index++) {
      for (Review child : listChildren(stack.get(index))) {
        if (markVisited(child)) {
          stack.add(child);
        }
      }
    }
    return stack;
  }

  public List<Review> listOpenDependencies(Review review) {
    return listAncestors(
        review, parent -> Reviews.isOpen(parent) && Reviews.isSingleCommit(parent));
  }

  private List<Review> listAncestors(Review review, Predicate<Review> filter) {
    visitedNumbers.add(review.getNumber());
    List<Review> ancestors = new ArrayList<>();
    Optional<Review> parent = findParent(review).filter(filter);
    while (parent.isPresent() && markVisited(parent.get())) {
      ancestors.addFirst(parent.get());
      parent = findParent(parent.get()).filter(filter);
    }
    return ancestors;
  }

  private Optional<Review> findParent(Review review) {
    int parentNumber = review.getCurrentRevision().getParentReview();
    if (parentNumber != 0) {
      return view.findReview(parentNumber);
    }
    return view.listOpenBySource(review.getTargetBranch()).stream()
        .filter(this::isStackableBranch)
        .findFirst();
  }

  private List<Review> listChildren(Review review) {
    if (isStackableBranch(review)) {
      return view.listOpenByTarget(review.getSourceBranch());
    }
    return view.listIndexed(ReviewIndex.byParent(review.getNumber())).stream()
        .filter(child -> child.getState() != Review.State.CLOSED)
        .toList();
  }

  /** A review from main to a release branch does not stack all reviews of main on itself. */
  private boolean isStackableBranch(Review review) {
    return Reviews.isOpen(review)
        && Reviews.followsBranch(review)
        && !view.project().isProtected(Reviews.getSourceRef(review));
  }

  private boolean markVisited(Review review) {
    return visitedNumbers.size() <= ReviewLimits.MAX_STACK_SIZE
        && visitedNumbers.add(review.getNumber());
  }
}
