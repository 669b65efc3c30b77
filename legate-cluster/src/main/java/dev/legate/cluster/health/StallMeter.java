package dev.legate.cluster.health;

import java.time.Duration;

/**
 * Estimates the share of recent time in which a write of a Raft log was overdue, because the disk
 * or the processor that it needed was unavailable. Thread-safe.
 */
final class StallMeter {
  /** The weight of a stall falls by a factor of e in this time. */
  private static final Duration DECAY_TIME = Duration.ofSeconds(2);

  private static final long MARGIN_NANOS = 4_000_000;
  private static final int BASELINE_FACTOR = 3;

  private volatile long allowedNanos = MARGIN_NANOS;

  /** The end of the latest stall. The logs of several shards stall together, which counts once. */
  private long stallEndNanos;

  /** The stalled time since {@link #updateNanos}. */
  private long stalledNanos;

  private long updateNanos;
  private double share;

  StallMeter(long nowNanos) {
    stallEndNanos = nowNanos;
    updateNanos = nowNanos;
  }

  /** Sets the usual latency of a sync in this site. */
  void setBaselineMicros(long baselineMicros) {
    allowedNanos = MARGIN_NANOS + BASELINE_FACTOR * baselineMicros * 1000;
  }

  void recordWrite(long startNanos, long endNanos) {
    long overdueNanos = endNanos - startNanos - allowedNanos;
    if (overdueNanos > 0) {
      addStall(overdueNanos, endNanos);
    }
  }

  /** Returns the share at {@code nowNanos}, which must increase from call to call. */
  synchronized double updateShare(long nowNanos) {
    double elapsedNanos = Math.max(1, nowNanos - updateNanos);
    double weight = -Math.expm1(-elapsedNanos / DECAY_TIME.toNanos());
    share = Math.min(1, share + weight * (stalledNanos / elapsedNanos - share));
    stalledNanos = 0;
    updateNanos = nowNanos;
    return share;
  }

  private synchronized void addStall(long overdueNanos, long endNanos) {
    if (endNanos - stallEndNanos > 0) {
      stalledNanos += Math.min(overdueNanos, endNanos - stallEndNanos);
      stallEndNanos = endNanos;
    }
  }
}
