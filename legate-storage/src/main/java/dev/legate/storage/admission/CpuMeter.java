package dev.legate.storage.admission;

import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Measures the processor time of one task and charges it to the {@link CpuPacer}. Pacing is
 * cooperative, because virtual threads are never preempted. A paced task holds no slot, so one that
 * blocks on a client or a disk delays nobody.
 */
final class CpuMeter {
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** Virtual threads have no CPU clock. Longer times between two checkpoints are mostly waits. */
  private static final long MAX_CHECKPOINT_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  /** An upper bound for the kernel's copy and for TLS. */
  private static final long MAX_NANOS_PER_TRANSFERRED_BYTE = 2;

  private final LongConsumer charger;
  private boolean hasCheckpoint;
  private long checkpointNanos;
  private long unchargedNanos;

  /** Lets the task compute for {@code creditNanos} before it calls {@code charger}. */
  CpuMeter(LongConsumer charger, long creditNanos) {
    this.charger = charger;
    unchargedNanos = -creditNanos;
  }

  long getCheckpointNanos() {
    return checkpointNanos;
  }

  void checkpoint() {
    chargeInterval(MAX_CHECKPOINT_INTERVAL_NANOS);
  }

  /**
   * Like {@link #checkpoint}, after a network read or write that began at the last checkpoint. Time
   * beyond what {@code byteCount} bytes can cost was a wait, and is not charged.
   */
  void checkpointAfterTransfer(int byteCount) {
    chargeInterval(MAX_NANOS_PER_TRANSFERRED_BYTE * byteCount);
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields leaves its carrier.
  private void chargeInterval(long maxIntervalNanos) {
    long nowNanos = System.nanoTime();
    if (hasCheckpoint) {
      unchargedNanos += Math.min(nowNanos - checkpointNanos, maxIntervalNanos);
    }
    if (unchargedNanos >= TIME_SLICE_NANOS) {
      charger.accept(unchargedNanos);
      unchargedNanos = 0;
      if (Thread.currentThread().isVirtual()) {
        Thread.yield();
      }
      nowNanos = System.nanoTime();
    }
    hasCheckpoint = true;
    checkpointNanos = nowNanos;
  }
}
