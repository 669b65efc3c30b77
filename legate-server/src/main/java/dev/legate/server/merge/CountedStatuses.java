package dev.legate.server.merge;

import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.status.RequiredStatuses;
import dev.legate.server.review.ReviewSnapshot;
import java.util.List;
import java.util.Set;

/** Lists the statuses of a review's commit as the merge rules count them. */
public final class CountedStatuses {
  private CountedStatuses() {}

  /** Returns one status for each context; see {@link RequiredStatuses#listByContext}. */
  public static List<CommitStatus> listByContext(
      ReviewSnapshot snapshot, Review review, String commitId) {
    return Reviews.isOpen(review)
            && commitId.equals(Reviews.getHeadId(review))
            && MergeRules.getEffectiveRule(snapshot.project(), review).getRequiredStatusesCount()
                > 0
        ? RequiredStatuses.listByContext(
            snapshot.reviews(),
            review,
            Set.copyOf(
                snapshot
                    .<RevisionFacts>runTransientStep(
                        _ -> snapshot.getFacts(review, review.getCurrentRevision()))
                    .getContributorLoginsList()))
        : snapshot.reviews().listLatestStatuses(commitId);
  }
}
