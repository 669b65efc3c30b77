package dev.legate.cluster.raft;

import dev.legate.cluster.NodeAddress;
import java.util.List;
import java.util.Optional;

/** What this node believes about the other nodes of its site. It may be out of date. */
public interface PeerDirectory {
  Optional<NodeAddress> findAddress(String node);

  /** Returns whether {@code node} has left the site, which revokes its certificate. */
  boolean isRemoved(String node);

  /** Returns the nodes to ask about a group. Their answers name the actual members. */
  List<String> listExpectedMembers(int groupId);
}
