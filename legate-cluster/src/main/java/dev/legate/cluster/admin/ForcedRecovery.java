package dev.legate.cluster.admin;

import com.google.common.collect.Sets;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Stops the shards of one node from waiting for members that will not return. It loses no write: a
 * shard without a surviving majority needs a {@link Salvage} instead.
 */
public final class ForcedRecovery {
  /** What the loss means for one shard, as far as this node knows the shard's members. */
  public enum Outcome {
    MAJORITY_SURVIVES,
    MAJORITY_LOST
  }

  /** A node's members of its shards, running or not. */
  interface LocalMembers {
    /** Returns empty if the node has no copy of the shard. */
    Optional<MemberStatus> findStatus(int shardId) throws IOException;

    void skipLostMembers(int shardId, Set<String> lostNodes) throws IOException;
  }

  private ForcedRecovery() {}

  /** Returns the outcome for each affected shard of a stopped node. It can be repeated. */
  public static SortedMap<Integer, Outcome> skipLostNodes(
      NodeSettings settings, NodeStore store, Set<String> lostNodes) throws IOException {
    OfflineNode node = new OfflineNode(settings, store);
    LocalMembers members =
        new LocalMembers() {
          @Override
          public Optional<MemberStatus> findStatus(int shardId) throws IOException {
            return node.getDirectory(shardId).exists()
                ? Optional.of(node.readStatus(shardId))
                : Optional.empty();
          }

          @Override
          public void skipLostMembers(int shardId, Set<String> lost) throws IOException {
            node.getDirectory(shardId).writeLostMembers(lost);
          }
        };
    return skipLostNodes(settings, node.readTopology(), members, lostNodes);
  }

  static SortedMap<Integer, Outcome> skipLostNodes(
      NodeSettings settings, Topology topology, LocalMembers members, Set<String> lostNodes)
      throws IOException {
    requireOtherNodes(settings, topology, lostNodes);
    String self = settings.self().name();
    SortedMap<Integer, Outcome> outcomes = new TreeMap<>();
    for (ShardPlacement shard : topology.getShardsList()) {
      Set<String> holders = Placements.listHolders(shard);
      MemberStatus status =
          holders.contains(self) ? members.findStatus(shard.getId()).orElse(null) : null;
      if (status == null) {
        if (!shard.getCreating() && lostNodes.containsAll(holders)) {
          outcomes.put(shard.getId(), Outcome.MAJORITY_LOST);
        }
        continue;
      }
      // Assuming that another node can vote is safe, because the members verify it when they start.
      if (!Quorums.isQuorum(
          status,
          member -> member.equals(self) ? status.getHasHistory() : !lostNodes.contains(member))) {
        outcomes.put(shard.getId(), Outcome.MAJORITY_LOST);
      } else if (!Collections.disjoint(
          Sets.union(holders, Quorums.listAllMembers(status)), lostNodes)) {
        members.skipLostMembers(shard.getId(), lostNodes);
        outcomes.put(shard.getId(), Outcome.MAJORITY_SURVIVES);
      }
    }
    return outcomes;
  }

  static void requireOtherNodes(NodeSettings settings, Topology topology, Set<String> lostNodes) {
    Set<String> otherNodes = new HashSet<>(topology.getRemovedNodesList());
    topology.getNodesList().forEach(node -> otherNodes.add(node.getName()));
    settings.seeds().forEach(seed -> otherNodes.add(seed.name()));
    otherNodes.remove(settings.self().name());
    Set<String> unknownNodes = Sets.difference(lostNodes, otherNodes);
    if (!unknownNodes.isEmpty()) {
      throw new RefusedException(
          Refusal.Code.INVALID,
          "%s is not another node of site %s"
              .formatted(String.join(", ", unknownNodes), settings.site()));
    }
  }
}
