package dev.legate.storage.admission;

import java.time.Duration;
import java.util.function.DoubleSupplier;

/** Spreads time slices so that they use a given number of processors, in the order of arrival. */
final class CpuSchedule {
  /** Lets a task make up for a sleep that lasted too long. */
  private static final long MAX_LAG_NANOS = Duration.ofMillis(20).toNanos();

  private final DoubleSupplier processors;
  private long endNanos = System.nanoTime() - MAX_LAG_NANOS;

  CpuSchedule(DoubleSupplier processors) {
    this.processors = processors;
  }

  /** Adds a slice that a task has just computed, and returns how long that task must sleep. */
  synchronized long addSlice(long costNanos, long nowNanos) {
    long lagNanos = Math.min(nowNanos - endNanos, MAX_LAG_NANOS);
    endNanos = nowNanos - lagNanos + (long) (costNanos / processors.getAsDouble());
    return Math.max(0, endNanos - nowNanos);
  }
}
