package dev.legate.core.review.branch;

import com.google.common.collect.Iterables;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.review.ReviewView;
import java.util.Set;

/** Keeps the deletion of a branch from affecting a review of which its user was not told. */
public final class ShownReviews {
  private ShownReviews() {}

  public static void requireNoOthers(ProjectView project, String branch, ReviewUpload upload) {
    if (!upload.hasShownReviews()) {
      return;
    }
    ReviewView view = new ReviewView(project);
    Set<Integer> shownNumbers = Set.copyOf(upload.getShownReviews().getNumbersList());
    for (Review review :
        Iterables.concat(view.listOpenBySource(branch), view.listOpenByTarget(branch))) {
      if (!shownNumbers.contains(review.getNumber())) {
        throw new RefusedException(
            Code.CONFLICT,
            "%s is now the %s of the open review #%d by %s; reload the page to delete it anyway"
                .formatted(
                    branch,
                    review.getTargetBranch().equals(branch) ? "target" : "source",
                    review.getNumber(),
                    review.getAuthor().getLogin()));
      }
    }
  }
}
