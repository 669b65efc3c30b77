package dev.legate.testing.simulation;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A broken promise. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1L;

  Violation(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  @FormatMethod
  static void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new Violation(String.format(format, arguments), null);
    }
  }
}
