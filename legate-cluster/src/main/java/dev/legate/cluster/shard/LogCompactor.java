package dev.legate.cluster.shard;

import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.cluster.raft.ConsensusNode;
import dev.legate.cluster.raft.Quorums;
import dev.legate.storage.ShardStore;
import java.io.IOException;
import java.time.Duration;

/**
 * Purges a copy's Raft log, keeping between half and all of the configured retention, and what a
 * running member lacks. During that member's snapshot, the shard would tolerate no fault.
 */
final class LogCompactor {
  private static final long MAX_DEFERRED_BYTES = 256L << 20;

  /** A member that is silent for longer counts as stopped. */
  private static final Duration MAX_MEMBER_SILENCE = Duration.ofSeconds(5);

  private final int shardId;
  private final ConsensusNode consensus;
  private final ShardStore store;
  private final ShardApplier applier;
  private final long checkpointIntervalBytes;
  private final RetentionHolds holds;
  private long checkpointIndex;
  private long checkpointBytes;

  LogCompactor(
      int shardId,
      NodeContext context,
      ShardStore store,
      ShardApplier applier,
      RetentionHolds holds) {
    this.shardId = shardId;
    this.consensus = context.consensus();
    this.holds = holds;
    this.store = store;
    this.applier = applier;
    checkpointIntervalBytes = context.config().raftLogRetentionBytes() / 2;
    checkpointIndex = applier.getAppliedPosition().index();
  }

  void compactIfDue(ConsensusGroup group) throws IOException {
    long appliedBytes = applier.getAppliedBytes();
    long deferredBytes = appliedBytes - checkpointBytes - checkpointIntervalBytes;
    if (deferredBytes < 0 || holds.getLogIndex() <= checkpointIndex) {
      return;
    }
    if (deferredBytes < MAX_DEFERRED_BYTES
        && !store.isShortOfSpace()
        && Quorums.listAllMembers(group.getStatus()).stream().anyMatch(this::mayLackCheckpoint)) {
      return;
    }
    if (store.getDurablePosition().index() < checkpointIndex) {
      store.flush();
    }
    group.purgeLog(checkpointIndex);
    checkpointIndex = applier.getAppliedPosition().index();
    checkpointBytes = appliedBytes;
  }

  private boolean mayLackCheckpoint(String member) {
    if (!consensus.health().isConnected(member) && consensus.health().findRelay(member).isEmpty()) {
      return consensus.health().getSilence(member).compareTo(MAX_MEMBER_SILENCE) < 0;
    }
    return consensus
        .tryFetchStatus(member, shardId)
        .map(status -> status.getAppliedIndex() < checkpointIndex)
        .orElse(true);
  }
}
