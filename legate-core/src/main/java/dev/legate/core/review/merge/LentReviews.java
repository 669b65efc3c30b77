package dev.legate.core.review.merge;

import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.lease.LeaseView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.ReviewIndex;
import dev.legate.core.review.ReviewTables;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.List;
import java.util.stream.Stream;

/** Finds the reviews that are on loan for a merge at another site. */
public final class LentReviews {
  private LentReviews() {}

  /** Returns the reviews that are on loan. */
  public static List<Review> listReviews(ProjectView view) {
    return new ReviewView(view).listIndexed(ReviewIndex.ON_LOAN);
  }

  /** Returns the reviews for which this site must call {@code ReviewLoans.endLoan}. */
  public static List<Review> listReturnedReviews(ProjectView view) {
    return listReviews(view).stream().filter(review -> isReturned(view, review)).toList();
  }

  static boolean isReturned(ProjectView view, Review review) {
    return Stream.of(Reviews.getScope(review), Reviews.getSourceRef(review))
        .allMatch(scope -> view.leases().getOwner(scope).equals(view.site()));
  }

  /** Orders a handoff of {@code scope} like the start or end of a loan that it can cause. */
  public static void declareAccesses(MutableTables tables, String site, String scope) {
    // A view without tracking, because the handoff does not depend on these reads.
    ProjectView view = new ProjectView(tables.reader(), site, tables.projectId());
    Stream.concat(
            Scopes.parseReviewNumber(scope)
                .flatMap(new ReviewView(view)::findReview)
                .filter(Reviews::followsBranch)
                .stream(),
            // A rename lends all reviews of a target, and must not list them for each.
            RefNames.isBranch(scope)
                ? listReviews(view).stream()
                    .filter(review -> Reviews.getSourceRef(review).equals(scope))
                : Stream.empty())
        .forEach(review -> {
          tables.tracker().addWrite(ReviewTables.REVIEWS, Key.of(review.getNumber()));
          LeaseView.declareWrite(tables, Reviews.getSourceRef(review));
          var _ = new RefView(tables).find(Reviews.getTargetRef(review));
        });
  }
}
