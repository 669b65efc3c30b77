package dev.legate.server.merge.threeway;

/** The exact result of a merge costs too much to compute. The message names the limit. */
public final class MergeLimitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  MergeLimitException(String message) {
    super(message, null, false, false);
  }
}
