package dev.legate.cli.local;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions of other processes, which offer no notification. */
public final class Polling {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(500);

  /** A long wait polls less often, and ends late by at most this fraction of its duration. */
  private static final int INTERVAL_DIVISOR = 50;

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > timeout.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofNanos(
              Math.clamp(
                  elapsedNanos / INTERVAL_DIVISOR,
                  MIN_INTERVAL.toNanos(),
                  MAX_INTERVAL.toNanos())));
    }
    return true;
  }
}
