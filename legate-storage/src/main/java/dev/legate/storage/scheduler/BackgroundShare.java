package dev.legate.storage.scheduler;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * The fraction of the time for which a {@link BackgroundGate} may be busy. It starts at its
 * minimum, rises slowly while the node has idle processors, and falls quickly otherwise.
 * journal/drain-at-light-load.md has the measurements.
 */
final class BackgroundShare {
  static final double MAX_SHARE = 0.8;

  private static final double INCREASE_PER_SECOND = 0.4;
  private static final double DECREASE_PER_SECOND = 2;

  /** After a longer pause between two steps, the node's load may have changed. */
  private static final Duration MAX_UPDATE_INTERVAL = Duration.ofSeconds(1);

  private final MonotonicClock clock;
  private final double minShare;
  private final BooleanSupplier mayIncrease;
  private double share;
  private long updateNanos;

  BackgroundShare(MonotonicClock clock, double minShare, BooleanSupplier mayIncrease) {
    this.clock = clock;
    this.minShare = minShare;
    this.mayIncrease = mayIncrease;
    share = minShare;
    updateNanos = clock.readNanos() - MAX_UPDATE_INTERVAL.toNanos();
  }

  /** Returns the pause after a step that has just ended, as a multiple of its duration. */
  synchronized double updateIdleRatio() {
    long elapsedNanos = clock.readNanos() - updateNanos;
    updateNanos += elapsedNanos;
    double changePerSecond =
        mayIncrease.getAsBoolean() ? INCREASE_PER_SECOND : -DECREASE_PER_SECOND;
    share =
        elapsedNanos >= MAX_UPDATE_INTERVAL.toNanos()
            ? minShare
            : Math.max(minShare, Math.min(MAX_SHARE, share + changePerSecond * elapsedNanos / 1e9));
    return 1 / share - 1;
  }
}
