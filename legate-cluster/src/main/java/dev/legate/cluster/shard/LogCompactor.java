package dev.legate.cluster.shard;

import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.storage.ShardStore;
import java.io.IOException;

/** Purges a copy's Raft log, keeping between half and all of the configured retention. */
final class LogCompactor {
  private final ShardStore store;
  private final ShardApplier applier;
  private final long checkpointIntervalBytes;
  private final RetentionHolds holds;
  private long checkpointIndex;
  private long checkpointBytes;

  LogCompactor(ShardStore store, ShardApplier applier, RetentionHolds holds, long retentionBytes) {
    this.holds = holds;
    this.store = store;
    this.applier = applier;
    checkpointIntervalBytes = retentionBytes / 2;
    checkpointIndex = applier.getAppliedPosition().index();
  }

  void compactIfDue(ConsensusGroup group) throws IOException {
    long appliedBytes = applier.getAppliedBytes();
    if (appliedBytes - checkpointBytes < checkpointIntervalBytes
        || holds.getLogIndex() <= checkpointIndex) {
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
