package dev.legate.storage;

import dev.legate.core.ShardView;
import dev.legate.core.proto.OutboxState;
import dev.legate.storage.db.Database;
import java.util.Collection;

/**
 * Compacts the database once after a large backlog is delivered. RocksDB itself frees the deleted
 * payloads only when later writes of a similar size reach their files, which can take weeks.
 */
final class BacklogCompactor {
  /** A backlog counts as delivered once it has shrunk by this factor. */
  private static final int DELIVERED_FACTOR = 64;

  private final Database database;
  private final Collection<ShardStore> shards;
  private final long minBacklogBytes;
  private long peakBytes;

  /** {@code shards} is a live view of the open shards. */
  BacklogCompactor(NodeResources resources, Collection<ShardStore> shards) {
    this.database = resources.database();
    this.shards = shards;
    // A smaller backlog never leaves the memtables.
    this.minBacklogBytes = resources.config().databaseCacheBytes() / 8;
  }

  void compactIfDelivered() {
    long pendingBytes = shards.stream().mapToLong(BacklogCompactor::sumPendingBytes).sum();
    peakBytes = Math.max(peakBytes, pendingBytes);
    if (pendingBytes <= peakBytes / DELIVERED_FACTOR) {
      // This bounds the rewritten bytes by a multiple of the delivered ones.
      if (peakBytes >= minBacklogBytes && peakBytes >= database.getSizeBytes() / 2) {
        database.compactAll();
      }
      peakBytes = 0;
    }
  }

  private static long sumPendingBytes(ShardStore shard) {
    try (ShardSnapshot snapshot = shard.openSnapshot()) {
      return new ShardView(snapshot.reader())
          .listPendingProjects().stream()
              .map(projectId -> snapshot.getProjectView(projectId).log().state())
              .mapToLong(log ->
                  log.getOutboxesMap().values().stream()
                      .mapToLong(OutboxState::getPendingBytes)
                      .max()
                      .orElse(0))
              .sum();
    }
  }
}
