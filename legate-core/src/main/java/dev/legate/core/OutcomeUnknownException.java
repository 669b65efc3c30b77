package dev.legate.core;

import org.jspecify.annotations.Nullable;

/** A write may or may not take effect. A retry with the same request ID is safe. */
public final class OutcomeUnknownException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public OutcomeUnknownException(String message) {
    super(message);
  }

  public OutcomeUnknownException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
