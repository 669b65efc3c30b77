package dev.legate.cluster;

/** Observes which shards this node leads. */
@FunctionalInterface
public interface LeadershipListener {
  /**
   * Calls arrive in order on one thread, and alternate for each shard starting with true. Two nodes
   * can briefly both consider themselves the leader.
   */
  void onLeadershipChanged(int shardId, boolean leader);
}
