package dev.legate.federation.placement;

import java.time.Duration;

/** The minimum intervals between two moves of a lease or a delegation. */
final class Intervals {
  private Intervals() {}

  /** A start far in the future stems from a wrong clock, and must not prevent moves until then. */
  static boolean hasElapsed(Duration interval, long startMillis, long nowMillis) {
    return Math.abs(nowMillis - startMillis) >= interval.toMillis();
  }
}
