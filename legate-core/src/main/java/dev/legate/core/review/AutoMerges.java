package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.CancelAutoMerge;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpload;
import java.util.Optional;

/** Records and cancels requests to merge when ready. */
final class AutoMerges {
  private AutoMerges() {}

  static void enableIfRequested(CommandContext context, int number, ReviewUpload upload) {
    if (upload.hasAutoMerge()) {
      enable(context, new ReviewView(context.view()).getReview(number), upload.getAutoMerge());
    }
  }

  static void enable(CommandContext context, Review review, MergeOptions options) {
    Reviews.requireOpen(review);
    Reviews.requireHead(review, options.getExpectedHeadId());
    emit(
        context,
        review,
        AutoMerge.newBuilder()
            .setUser(Reviews.toUser(context.actor()))
            .setRevision(review.getCurrentRevision().getNumber())
            .setMergeEpoch(review.getMergeEpoch())
            .setOptions(options.toBuilder().setExpectedHeadId(Reviews.getHeadId(review)))
            .setStamp(WriteStamps.create(context)));
    ReviewEvents.emit(context, review, ReviewEvent.Kind.AUTO_MERGE_ENABLED, "");
  }

  static void cancel(CommandContext context, Review review, CancelAutoMerge command) {
    String site = command.getStamp().getSite();
    Optional<AutoMerge> request =
        new ReviewView(context.view())
            .findAutoMerge(review, site)
            .filter(active -> active.getStamp().equals(command.getStamp()));
    if (request.isEmpty()) {
      Reviews.requireOpen(review);
      return;
    }
    if (!site.equals(context.site())) {
      throw RefusedException.forOtherOwner(
          "the request to merge review #%d when ready".formatted(review.getNumber()), site);
    }
    emit(context, review, request.get().toBuilder().setCanceled(true));
    ReviewEvents.emit(context, review, ReviewEvent.Kind.AUTO_MERGE_CANCELED, command.getReason());
    if (!command.getReason().isEmpty()) {
      AttentionSet attention = new AttentionSet(context, review.getNumber());
      attention.add(request.get().getUser(), "merge when ready failed: " + command.getReason());
      attention.emitChanges();
    }
  }

  private static void emit(CommandContext context, Review review, AutoMerge.Builder request) {
    ReviewChanges.emit(
        context, review.getNumber(), ReviewChange.newBuilder().setAutoMerge(request));
  }
}
