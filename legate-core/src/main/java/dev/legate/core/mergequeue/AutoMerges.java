package dev.legate.core.mergequeue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.CancelAutoMerge;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.AttentionSet;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewEvents;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.ReviewWriter;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.WriteStamps;
import java.util.Optional;

/** Records and cancels requests to merge when ready. */
public final class AutoMerges {
  private AutoMerges() {}

  public static void enableIfRequested(CommandContext context, int number, ReviewUpload upload) {
    if (upload.hasAutoMerge()) {
      enable(context, new ReviewView(context.view()).getReview(number), upload.getAutoMerge());
    }
  }

  public static void enable(CommandContext context, Review review, MergeOptions options) {
    Reviews.requireOpen(review);
    Reviews.requireExpectedRevision(review, options);
    AutoMerge.Builder request =
        AutoMerge.newBuilder()
            .setUser(Reviews.toUser(context.actor()))
            .setRevision(review.getCurrentRevision().getNumber())
            .setMergeEpoch(review.getMergeEpoch())
            .setSubmitted(
                new ReviewView(context.view()).hasSubmittedAutoMerge(review, context.site()))
            .setOptions(options.toBuilder().setExpectedHeadId(Reviews.getHeadId(review)))
            .setStamp(WriteStamps.create(context));
    request.setAuthorization(context.command().getActor().getAuthorization());
    emit(context, review, request);
    ReviewEvents.emit(context, review, ReviewEvent.Kind.AUTO_MERGE_ENABLED, "");
  }

  /** Precedes each merge attempt, so that a cancellation knows whether one can be in flight. */
  public static void submit(CommandContext context, Review review, WriteStamp stamp) {
    AutoMerge request = requireActive(context, review, context.site(), stamp.getSequence());
    if (!request.getSubmitted()) {
      emit(context, review, request.toBuilder().setSubmitted(true));
    }
  }

  /** Returns the request of {@code site}, which must have {@code sequence} unless that is 0. */
  @CanIgnoreReturnValue
  public static AutoMerge requireActive(
      CommandContext context, Review review, String site, long sequence) {
    return new ReviewView(context.view())
        .findAutoMerge(review, site)
        .filter(request -> sequence == 0 || request.getStamp().getSequence() == sequence)
        .orElseThrow(() ->
            new RefusedException(Code.INVALID, "the request to merge when ready was canceled"));
  }

  /**
   * Needs the review's lease, as a merge does, so exactly one of the two is accepted. Format 4 let
   * another site cancel only its own request.
   */
  public static void cancelAll(CommandContext context, Review review) {
    Reviews.requireOpen(review);
    // Also without a visible request, because one may still be in another site's outbox.
    ReviewWriter writer = ReviewWriter.open(context, review);
    writer.cancelAutoMerges();
    writer.commit();
  }

  /** Cancels the requests that this site would have carried out, and tells their users. */
  public static void cancelLocalRequests(CommandContext context, String reason) {
    ReviewView reviews = new ReviewView(context.view());
    for (int number : reviews.listLocalAutoMergeNumbers()) {
      Review review = reviews.getReview(number);
      reviews
          .findAutoMerge(review, context.site())
          .map(request ->
              CancelAutoMerge.newBuilder().setStamp(request.getStamp()).setReason(reason))
          .ifPresent(command -> cancel(context, review, command.build()));
    }
  }

  public static void cancel(CommandContext context, Review review, CancelAutoMerge command) {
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
    ReviewEmitter.emit(
        context, review.getNumber(), ReviewChange.newBuilder().setAutoMerge(request));
  }
}
