package dev.legate.cluster.shard;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.storage.ShardStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Purges a replica's Raft log, keeping between half and all of the configured retention. */
final class LogCompactor {
  /** Covers the time that the receiver of a snapshot needs to store it and to reopen its log. */
  private static final Duration HOLD_AFTER_SNAPSHOT = Duration.ofMinutes(1);

  private final ShardStore store;
  private final ShardApplier applier;
  private final long checkpointIntervalBytes;
  private final AtomicInteger snapshotsInTransfer = new AtomicInteger();
  private volatile Deadline heldUntil = Deadline.after(Duration.ZERO);
  private long checkpointIndex;
  private long checkpointBytes;

  LogCompactor(ShardStore store, ShardApplier applier, long retentionBytes) {
    this.store = store;
    this.applier = applier;
    checkpointIntervalBytes = retentionBytes / 2;
    checkpointIndex = applier.getAppliedPosition().index();
  }

  /** Keeps the entries that the snapshot's receiver needs next, however long the transfer takes. */
  void beginSnapshotTransfer() {
    snapshotsInTransfer.incrementAndGet();
  }

  void endSnapshotTransfer(boolean delivered) {
    if (delivered) {
      heldUntil = Deadline.after(HOLD_AFTER_SNAPSHOT);
    }
    snapshotsInTransfer.decrementAndGet();
  }

  void compactIfDue(ConsensusGroup group) throws IOException {
    long appliedBytes = applier.getAppliedBytes();
    if (appliedBytes - checkpointBytes < checkpointIntervalBytes
        || snapshotsInTransfer.get() > 0
        || !heldUntil.isExpired()) {
      return;
    }
    if (store.getDurablePosition().index() < checkpointIndex) {
      store.flush();
    }
    group.purgeLog(checkpointIndex);
    checkpointIndex = applier.getAppliedPosition().index();
    checkpointBytes = appliedBytes;
  }
}
