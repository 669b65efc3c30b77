package dev.legate.core.review;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;

/** Limits on what users put into reviews. Lengths are in UTF-16 code units. */
public final class ReviewLimits {
  public static final int MAX_TITLE_LENGTH = 1024;
  public static final int MAX_BODY_LENGTH = 65_536;

  /** Applies to labels, topics and status contexts. */
  public static final int MAX_NAME_LENGTH = 255;

  public static final int MAX_URL_LENGTH = 4096;
  public static final int MAX_LABEL_COUNT = 100;
  public static final int MAX_REVIEWER_COUNT = 100;
  public static final int MAX_VOTER_COUNT = 500;
  public static final int MAX_REGISTER_VALUE_COUNT = 2000;
  public static final int MAX_BRANCH_REVIEW_COUNT = 50;
  public static final int MAX_BATCH_COMMENT_COUNT = 500;
  public static final int MAX_BATCH_BYTES = 1 << 20;
  public static final int MAX_REVIEW_COMMENT_COUNT = 10_000;
  public static final int MAX_STACK_SIZE = 500;

  private ReviewLimits() {}

  /** Refuses a comment or description that is too long. */
  public static void checkBody(String field, String text) {
    checkCount("characters in the " + field, text.length(), MAX_BODY_LENGTH);
  }

  /** Refuses a message that is too long, or that {@code git fsck} would reject. */
  public static void checkCommitMessage(String message) {
    checkBody("commit message", message);
    if (message.contains("\0")) {
      throw new RefusedException(
          Code.INVALID, "a commit message must not contain the NUL character");
    }
  }

  /** Refuses {@code text} if it is too long or has a control character. */
  public static void checkLine(String field, String text, int maxLength) {
    checkCount("characters in the " + field, text.length(), maxLength);
    if (text.chars().anyMatch(Character::isISOControl)) {
      throw new RefusedException(
          Code.INVALID, "the %s must be one line without control characters".formatted(field));
    }
  }

  public static void checkNotBlank(String field, String text) {
    if (text.isBlank()) {
      throw new RefusedException(Code.INVALID, "the %s must not be blank".formatted(field));
    }
  }

  public static void checkCount(String items, int count, int maxCount) {
    if (count > maxCount) {
      throw new RefusedException(
          Code.INVALID, "too many %s: %d, and the limit is %d".formatted(items, count, maxCount));
    }
  }
}
