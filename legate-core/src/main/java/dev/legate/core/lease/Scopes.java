package dev.legate.core.lease;

import com.google.common.primitives.Ints;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.List;
import java.util.Optional;

/** Names of lease scopes: a review, or a subtree of the branch namespace. */
public final class Scopes {
  /** Confers the right to create any branch that no narrower row covers. */
  public static final String ALL_BRANCHES = "refs/heads";

  private static final String REVIEW_PREFIX = "reviews/";

  private Scopes() {}

  public static String ofReview(int number) {
    return REVIEW_PREFIX + number;
  }

  public static Optional<Integer> parseReviewNumber(String scope) {
    return isReview(scope)
        ? Optional.ofNullable(Ints.tryParse(scope.substring(REVIEW_PREFIX.length())))
        : Optional.empty();
  }

  /** Returns the review that {@code scope} names, if it has a source branch. */
  static Optional<Review> findBranchReview(ProjectView view, String scope) {
    return parseReviewNumber(scope)
        .flatMap(new ReviewView(view)::findReview)
        .filter(Reviews::followsBranch);
  }

  /** Returns the owner of any scope, also of a review that follows its source branch's lease. */
  public static String getOwner(ProjectView view, String scope) {
    return view.leases()
        .getOwner(findBranchReview(view, scope).map(Reviews::getScope).orElse(scope));
  }

  public static String ofSite(String site) {
    return RefNames.BRANCH_PREFIX + site;
  }

  public static List<String> listPersonalScopes(String login) {
    return List.of(RefNames.BRANCH_PREFIX + login, RefNames.BRANCH_PREFIX + "users/" + login);
  }

  public static boolean isReview(String scope) {
    return scope.startsWith(REVIEW_PREFIX);
  }

  public static boolean isBranchScope(String scope) {
    return RefNames.isBranch(scope) || scope.equals(ALL_BRANCHES);
  }

  public static boolean isSiteScope(ProjectView view, String scope) {
    return RefNames.isBranch(scope)
        && view.findSite(RefNames.shortenBranch(scope)).isPresent()
        // A branch that predates the site keeps its name.
        && view.refs().find(scope).isEmpty();
  }
}
