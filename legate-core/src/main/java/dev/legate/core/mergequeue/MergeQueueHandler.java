package dev.legate.core.mergequeue;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReplaceQueueEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.Refs;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.branch.BranchReviews;
import java.util.Optional;

/** Changes an entry of a merge queue and its branch in one record. */
public final class MergeQueueHandler {
  private static final String SUBJECT = "the merge queue";

  private MergeQueueHandler() {}

  /** Appends the review for the request with {@code stamp}, unless it is queued already. */
  public static void enqueueReview(CommandContext context, Review review, WriteStamp stamp) {
    context.requirePrimary(SUBJECT);
    AutoMerge request =
        AutoMerges.requireActive(context, review, stamp.getSite(), stamp.getSequence());
    if (readQueue(context).findEntry(review).isEmpty()) {
      writeEntry(
          context,
          review,
          MergeQueueEntry.newBuilder()
              .setNumber(review.getNumber())
              .setTargetBranch(review.getTargetBranch())
              .setRequest(request.getStamp())
              .setUser(request.getUser())
              .setLogicalTime(context.logicalTime())
              .build());
    }
  }

  public static void replaceEntry(
      CommandContext context, Review review, ReplaceQueueEntry command) {
    context.requirePrimary(SUBJECT);
    if (!readQueue(context)
        .findRow(review.getNumber())
        .equals(Optional.of(command.getExpected()))) {
      throw new RefusedException(
          Code.CONFLICT, "the queue entry of review #%d changed".formatted(review.getNumber()));
    }
    writeEntry(context, review, command.getNext());
  }

  private static void writeEntry(CommandContext context, Review review, MergeQueueEntry next) {
    readQueue(context)
        .findRow(review.getNumber())
        .filter(previous -> !previous.getCommitId().isEmpty())
        .map(MergeQueueView::formatRef)
        // Once the queue is turned off, its branches are ordinary ones and can move.
        .filter(ref -> context.view().leases().getOwner(ref).equals(context.site()))
        .ifPresent(ref -> {
          Refs.update(context, ref, context.view().refs().getObjectId(ref), "");
          BranchReviews.closeAll(context, RefNames.shortenBranch(ref));
        });
    if (!next.getCommitId().isEmpty()) {
      String ref = MergeQueueView.formatRef(next);
      Refs.update(context, ref, context.view().refs().getObjectId(ref), next.getCommitId());
      BranchReviews.advance(
          context,
          RefNames.shortenBranch(ref),
          next.getCommitId(),
          ReviewUpload.getDefaultInstance());
    }
    ReviewEmitter.emit(context, review.getNumber(), ReviewChange.newBuilder().setQueueEntry(next));
  }

  private static MergeQueueView readQueue(CommandContext context) {
    return new MergeQueueView(new ReviewView(context.view()));
  }
}
