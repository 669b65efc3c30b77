package dev.legate.cluster;

import java.util.List;

/** Tells which nodes of a site hold each project and shard. */
public interface SitePlacement {
  /** Returns whether this node holds a copy of the project that can serve reads. */
  boolean isLocal(long projectId);

  /**
   * Like {@link #isLocal}, but first waits briefly for the copy to reach the leader, so that a
   * request can go to another node before it discovers a lag. A node with a full disk returns false
   * if another holder has space.
   */
  boolean confirmLocal(long projectId);

  /** Like {@link #confirmLocal}, but a read copy counts too. Only a fetch may use that. */
  boolean confirmLocalForFetch(long projectId);

  /** Returns the nodes that serve fetches of the project without being in {@link #locate}. */
  List<String> listReadCopyNodes(long projectId);

  /** Counts one fetch towards the load by which read copies are placed. */
  void countFetch(long projectId);

  /** Returns the project's shard, which is assigned on first use and never changes. */
  ShardLocation locate(long projectId);

  /** Returns all shards of the site, including the metadata shard. */
  List<ShardLocation> listShards();

  List<NodeAddress> listNodes();

  /** Returns the names of the nodes that have left the site, whose certificates are revoked. */
  List<String> listRemovedNodes();

  /** Returns whether this node believes that it leads the shard. No safety rule may rely on it. */
  boolean isLeader(int shardId);

  void addLeadershipListener(LeadershipListener listener);
}
