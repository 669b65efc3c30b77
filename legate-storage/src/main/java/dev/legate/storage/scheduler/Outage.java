package dev.legate.storage.scheduler;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;

/** Marks an exception that an election or a cut can cause, and that therefore shows no defect. */
public interface Outage {
  static boolean isOutage(Throwable failure) {
    return failure instanceof Outage
        || failure instanceof RefusedException
        || failure instanceof OutcomeUnknownException;
  }
}
