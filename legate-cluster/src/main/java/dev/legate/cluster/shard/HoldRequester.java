package dev.legate.cluster.shard;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.storage.LogPosition;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Decides which {@link RetentionHolds hold} a copy requests from the shard's other nodes. Without
 * one, they could discard what follows a snapshot before this copy has applied it, again and again.
 */
final class HoldRequester {
  private final LongConsumer holdSender;
  private final Duration progressTimeout;
  private Deadline progressDeadline = Deadline.after(Duration.ZERO);
  private long snapshotIndex = LogPosition.NONE.index();
  private long lastProcessedBytes;
  private boolean holding;

  /** A copy that makes no progress for {@code progressTimeout} releases its hold. */
  HoldRequester(LongConsumer holdSender, Duration progressTimeout) {
    this.holdSender = holdSender;
    this.progressTimeout = progressTimeout;
  }

  /** Holds what follows a snapshot that will cover at least {@code index}. */
  synchronized void beginSnapshot(long index) {
    snapshotIndex = index;
    progressDeadline = Deadline.after(progressTimeout);
    holding = true;
    holdSender.accept(index);
  }

  /** Renews or releases the hold. {@code processedBytes} grows while the copy progresses. */
  synchronized void updateHold(boolean lagging, long appliedIndex, long processedBytes) {
    if (processedBytes != lastProcessedBytes) {
      lastProcessedBytes = processedBytes;
      progressDeadline = Deadline.after(progressTimeout);
    }
    boolean wasHolding = holding;
    holding = lagging && !progressDeadline.isExpired();
    if (holding || wasHolding) {
      holdSender.accept(holding ? Math.max(appliedIndex, snapshotIndex) : RetentionHolds.NO_INDEX);
    }
  }
}
