package dev.legate.federation.write;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;

/** A step that must precede a command, and that has no lasting effect for the command's user. */
final class Preparation {
  private Preparation() {}

  /** Whatever becomes of {@code step}, the command itself has only been refused so far. */
  static void run(Runnable step) {
    try {
      step.run();
    } catch (OutcomeUnknownException e) {
      throw e.getCause() instanceof RefusedException refused
          ? refused
          : new RefusedException(
              Code.UNAVAILABLE, "another site did not answer in time; try again");
    }
  }
}
