package dev.legate.federation.write;

import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import java.util.function.Supplier;

/** The attempt of another site whose handler the current thread runs. */
final class ServedAttempt {
  private static final ScopedValue<Attempt> CURRENT = ScopedValue.newInstance();

  private ServedAttempt() {}

  static <T> T runHandler(Attempt attempt, Supplier<T> handler) {
    return ScopedValue.where(CURRENT, attempt).call(handler::get);
  }

  /** Sets the attempt ID if {@code command} belongs to the attempt's request. */
  static void stampCommand(Command.Builder command) {
    if (CURRENT.isBound() && CURRENT.get().getRequestId().equals(command.getRequestId())) {
      command.setAttemptId(CURRENT.get().getId());
    }
  }
}
