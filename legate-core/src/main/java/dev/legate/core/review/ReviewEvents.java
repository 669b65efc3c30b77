package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewOrBuilder;

/** Creates the entries of a review's timeline. */
public final class ReviewEvents {
  private ReviewEvents() {}

  public static ReviewEvent.Builder describe(
      ReviewOrBuilder review, ReviewEvent.Kind kind, String detail) {
    return ReviewEvent.newBuilder()
        .setKind(kind)
        .setDetail(detail)
        .setRevision(review.getCurrentRevision().getNumber());
  }

  /** Completes the event at {@code eventIndex} of the next change that {@code context} emits. */
  static ReviewEvent complete(CommandContext context, ReviewEvent.Builder event, int eventIndex) {
    return event
        .setActor(Reviews.toUser(context.actor()))
        .setStamp(WriteStamps.create(context))
        .setIndex(((long) context.changeCount() << Integer.SIZE) + eventIndex)
        .build();
  }

  /** Adds an event without changing the review, which needs no lease. */
  public static void emit(
      CommandContext context, Review review, ReviewEvent.Kind kind, String detail) {
    emit(context, review.getNumber(), describe(review, kind, detail));
  }

  public static void emit(CommandContext context, int number, ReviewEvent.Builder event) {
    ReviewEmitter.emit(
        context, number, ReviewChange.newBuilder().setEvent(complete(context, event, 0)));
  }
}
