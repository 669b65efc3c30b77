package dev.legate.core.review;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;

/** Keeps an edit from replacing a title, description or target that its user has not seen. */
public final class ExpectedFields {
  private ExpectedFields() {}

  /** Makes {@code edit} expect the values in {@code seen} of the fields that it sets. */
  public static ReviewEdit addExpectation(ReviewEdit edit, Review seen) {
    // An expectation would make an edit of labels or reviewers need the review's owner.
    if (!edit.hasTitle() && !edit.hasDescription() && !edit.hasTargetBranch()) {
      return edit;
    }
    ReviewEdit.Builder expected =
        ReviewEdit.newBuilder().setTitle(seen.getTitle()).setTargetBranch(seen.getTargetBranch());
    if (edit.hasDescription()) {
      expected.setDescription(seen.getDescription());
    }
    return edit.toBuilder().setExpected(expected).build();
  }

  static void requireExpectedValues(Review stored, ReviewEdit edit) {
    if (!edit.hasExpected()) {
      return;
    }
    ReviewEdit expected = edit.getExpected();
    if (edit.hasTitle()) {
      requireValue("title", stored.getTitle(), expected.getTitle(), edit.getTitle());
    }
    if (edit.hasDescription()) {
      requireValue(
          "description", stored.getDescription(), expected.getDescription(), edit.getDescription());
    }
    if (edit.hasTargetBranch()) {
      requireValue(
          "target", stored.getTargetBranch(), expected.getTargetBranch(), edit.getTargetBranch());
    }
  }

  private static void requireValue(String field, String stored, String expected, String newValue) {
    if (!stored.equals(expected) && !stored.equals(newValue)) {
      throw new RefusedException(
          Code.CONFLICT,
          "someone else has just changed the review's %s; nothing was saved".formatted(field));
    }
  }
}
