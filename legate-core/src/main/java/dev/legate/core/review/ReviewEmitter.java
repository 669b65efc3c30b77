package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ReviewChange;

/** Adds a change of a review to a command's record. */
public final class ReviewEmitter {
  private ReviewEmitter() {}

  public static void emit(CommandContext context, int number, ReviewChange.Builder change) {
    context.emit(Change.newBuilder().setReview(change.setNumber(number)));
  }
}
