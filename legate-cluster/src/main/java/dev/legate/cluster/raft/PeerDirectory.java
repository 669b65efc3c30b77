package dev.legate.cluster.raft;

import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.proto.TopologyNode;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What this node believes about the other nodes of its site. It may be out of date. */
public interface PeerDirectory {
  List<NodeAddress> listNodes();

  Optional<NodeAddress> findAddress(String node);

  /** Returns whether {@code node} belongs to the site. Any other node's certificate is refused. */
  boolean isMember(String node);

  /** Returns the topology's {@code restored_at_millis}, or empty while that is not known. */
  OptionalLong findRestoreTime();

  /** Notes the members of a group that a peer named, which may have joined the site recently. */
  void addReportedMembers(Collection<String> nodes);

  /** Returns the nodes in this node's copy of the topology, with the addresses stored there. */
  List<TopologyNode> listStoredNodes();

  /** Notes the result of a peer's {@link #listStoredNodes}. */
  void addReportedNodes(List<TopologyNode> nodes);

  /** Returns the nodes to ask about a group. Their answers name the actual members. */
  List<String> listExpectedMembers(int groupId);
}
