package dev.legate.server.merge;

import dev.legate.core.proto.Review;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.storage.TipCheck;
import java.io.IOException;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;

/** Reports a merge that would be refused because its result reaches a purged or lost object. */
final class WithheldHistory {
  private WithheldHistory() {}

  static Optional<MergeBlocker> findBlocker(ReviewSnapshot snapshot, Review review)
      throws IOException {
    try (TipCheck check =
        snapshot.objects().openTipCheck(snapshot.project(), TipCheck.Scope.NONE)) {
      Optional<String> fault =
          check
              .findFault(ObjectId.fromString(review.getCurrentRevision().getHeadId()))
              .map("the review cannot be merged: "::concat);
      Optional<ObjectId> targetId = snapshot.findBranchTip(review.getTargetBranch());
      if (fault.isEmpty() && targetId.isPresent()) {
        fault = check.findFault(targetId.get()).map("the target takes no merge: "::concat);
      }
      return fault.map(message -> new MergeBlocker(MergeBlocker.Kind.STALE, message));
    }
  }
}
