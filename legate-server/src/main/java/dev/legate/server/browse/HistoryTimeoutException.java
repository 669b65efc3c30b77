package dev.legate.server.browse;

import java.time.Duration;

/** The history of a path was too long to search within the timeout. */
public final class HistoryTimeoutException extends RuntimeException {
  HistoryTimeoutException(Duration timeout) {
    super(
        "The history search exceeded its timeout of %d s. Run it in a clone instead."
            .formatted(timeout.toSeconds()));
  }
}
