package dev.legate.core.review;

import dev.legate.core.proto.Review;

/** Selects reviews by state. The names are part of the stored format. */
public enum StateFilter {
  OPEN,
  /** Includes merged reviews. */
  CLOSED,
  ALL;

  public boolean matches(Review review) {
    return this == ALL || Reviews.isOpen(review) == (this == OPEN);
  }
}
