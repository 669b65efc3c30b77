package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;

/**
 * Points a revision at a placeholder commit, so that its own commit can be pruned while its number,
 * votes and comments stay readable.
 */
final class RevisionPurges {
  private RevisionPurges() {}

  /** Skips a revision that must equal the tip of its source branch. */
  static void replaceHead(CommandContext context, Review review, Revision placeholder) {
    ReviewWriter writer = ReviewWriter.open(context, review);
    Revision original = new ReviewView(context.view()).getRevision(review, placeholder.getNumber());
    boolean current = original.getNumber() == review.getCurrentRevision().getNumber();
    boolean isBranchTip =
        current && Reviews.followsBranch(review) && (Reviews.isOpen(review) || review.hasLoan());
    if (isBranchTip || original.getHeadId().equals(placeholder.getHeadId())) {
      return;
    }
    Revision.Builder builder =
        original.toBuilder().setHeadId(placeholder.getHeadId()).clearParentId().clearParentReview();
    if (original.hasFacts()) {
      // Only the original head retained the base.
      builder.getFactsBuilder().clearBaseId().clearSupersededIds().clearLostBaseIds();
    }
    Revision replacement = builder.build();
    if (current) {
      writer.closeWithRevision(replacement);
      writer.commit();
    } else {
      ReviewEmitter.emit(
          context, review.getNumber(), ReviewChange.newBuilder().setPurgedRevision(replacement));
    }
    ReviewEvents.emit(
        context, review, ReviewEvent.Kind.REVISION_PURGED, Integer.toString(original.getNumber()));
  }
}
