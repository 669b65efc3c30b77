package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionList;
import dev.legate.core.review.branch.ReviewBranches;

/** Stores the facts of revisions that were created without them. */
final class FactsHandler {
  private FactsHandler() {}

  /** Leaves the review's version as it is, because readers have computed the same facts. */
  static void publishFacts(CommandContext context, Review review, RevisionList analyzed) {
    context.requireOwner(Reviews.getScope(review));
    ReviewView view = new ReviewView(context.view());
    ReviewBranches branches = new ReviewBranches(view);
    for (Revision input : analyzed.getRevisionsList()) {
      Revision stored = view.getRevision(review, input.getNumber());
      if (stored.hasFacts()) {
        continue;
      }
      if (!stored.getHeadId().equals(input.getHeadId())) {
        throw new RefusedException(
            Code.CONFLICT,
            "revision %d of review #%d was purged during its analysis"
                .formatted(input.getNumber(), review.getNumber()));
      }
      Revision.Builder completed = stored.toBuilder().setFacts(input.getFacts());
      if (!stored.hasTarget()) {
        completed.setTarget(branches.getTarget(review, stored).identity());
        if (Reviews.followsBranch(review)) {
          completed.setSource(branches.getSource(review, stored).identity());
        }
      }
      ReviewEmitter.emit(
          context, review.getNumber(), ReviewChange.newBuilder().setCompletedRevision(completed));
    }
  }
}
