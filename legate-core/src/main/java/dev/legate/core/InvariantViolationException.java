package dev.legate.core;

import com.google.errorprone.annotations.FormatMethod;

/** A change contradicts the project's state. On a received record this stops the stream. */
public final class InvariantViolationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvariantViolationException(String message) {
    super(message);
  }

  @FormatMethod
  public static void checkInvariant(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new InvariantViolationException(String.format(format, arguments));
    }
  }
}
