package dev.legate.cluster.shard;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.topology.ProjectMoves;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ShardStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a copy retains for others: the entries and files that another copy needs to catch up, and
 * the files that a backup has listed. A node that is short of disk space retains nothing.
 */
final class RetentionHolds {
  /** The index that holds nothing. */
  static final long NO_INDEX = Long.MAX_VALUE;

  private static final Duration HOLD_TIME = Duration.ofSeconds(15);

  private record Hold(long index, Deadline expiry) {}

  private final NodeContext context;
  private final ShardStore store;
  private final Map<String, Hold> holdsByNode = new ConcurrentHashMap<>();

  RetentionHolds(NodeContext context, ShardStore store) {
    this.context = context;
    this.store = store;
  }

  /** Retains the entries from {@code index} and their files, until {@code node} stops renewing. */
  void putHold(String node, long index) {
    holdsByNode.put(node, new Hold(index, Deadline.after(HOLD_TIME)));
  }

  /** Returns the first entry that must stay in the log. */
  long getLogIndex() {
    if (store.isShortOfSpace()) {
      return NO_INDEX;
    }
    holdsByNode.values().removeIf(hold -> hold.expiry().isExpired());
    return holdsByNode.values().stream().mapToLong(Hold::index).min().orElse(NO_INDEX);
  }

  /** Returns the first entry whose files must stay. Only a backup holds project moves. */
  long getFileIndex() {
    return ProjectMoves.isHeld(context.topology().get()) && !store.isShortOfSpace()
        ? LogPosition.NONE.index()
        : getLogIndex();
  }
}
