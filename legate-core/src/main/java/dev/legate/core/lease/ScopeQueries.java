package dev.legate.core.lease;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.Optional;

/** What a scope's name means in the current state of a project. */
public final class ScopeQueries {
  private ScopeQueries() {}

  /** Returns the review that {@code scope} names, if it has a source branch. */
  static Optional<Review> findBranchReview(ProjectView view, String scope) {
    return Scopes.parseReviewNumber(scope)
        .flatMap(new ReviewView(view)::findReview)
        .filter(Reviews::followsBranch);
  }

  /** Returns the owner of any scope, also of a review that follows its source branch's lease. */
  public static String getOwner(ProjectView view, String scope) {
    return view.leases()
        .getOwner(findBranchReview(view, scope).map(Reviews::getScope).orElse(scope));
  }

  public static boolean isSiteScope(ProjectView view, String scope) {
    return RefNames.isBranch(scope)
        && (view.findSite(RefNames.shortenBranch(scope)).isPresent() || isSiteFallback(view, scope))
        // A branch that predates the site keeps its name.
        && view.refs().find(scope).isEmpty();
  }

  private static boolean isSiteFallback(ProjectView view, String scope) {
    return scope.endsWith(Scopes.FALLBACK_SUFFIX)
        && view.leases()
            .findExactPin(scope)
            .filter(pin -> Scopes.ofSiteFallback(pin.getSite()).equals(scope))
            .isPresent();
  }
}
