package dev.legate.cli.transfer.host;

/** One review cannot be read, and the others may be. */
public final class BadReviewException extends RuntimeException {
  public BadReviewException(String message) {
    super(message);
  }

  public BadReviewException(String message, Throwable cause) {
    super(message, cause);
  }
}
