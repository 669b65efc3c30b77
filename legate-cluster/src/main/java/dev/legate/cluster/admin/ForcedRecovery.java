package dev.legate.cluster.admin;

import com.google.common.collect.Sets;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Stops the shards of one stopped node from waiting for members that will not return. It loses no
 * write: a shard without a surviving majority needs a {@link Salvage} instead.
 */
public final class ForcedRecovery {
  /** What the loss means for one shard, as far as this node knows the shard's members. */
  public enum Outcome {
    MAJORITY_SURVIVES,
    MAJORITY_LOST
  }

  private ForcedRecovery() {}

  /** Returns the outcome for each affected shard, by shard ID. It can be repeated. */
  public static SortedMap<Integer, Outcome> skipLostNodes(
      NodeSettings settings, NodeStore store, Set<String> lostNodes) throws IOException {
    OfflineNode node = new OfflineNode(settings, store);
    Topology topology = node.readTopology();
    requireOtherNodes(settings, topology, lostNodes);
    String self = settings.self().name();
    SortedMap<Integer, Outcome> outcomes = new TreeMap<>();
    for (ShardPlacement shard : topology.getShardsList()) {
      GroupDirectory directory = node.getDirectory(shard.getId());
      Set<String> holders = Placements.listHolders(shard);
      if (!directory.exists() || !holders.contains(self)) {
        if (!shard.getCreating() && lostNodes.containsAll(holders)) {
          outcomes.put(shard.getId(), Outcome.MAJORITY_LOST);
        }
        continue;
      }
      MemberStatus status = node.readStatus(shard.getId());
      // Assuming that another node can vote is safe, because the members verify it when they start.
      if (!Quorums.isQuorum(
          status,
          member -> member.equals(self) ? status.getHasHistory() : !lostNodes.contains(member))) {
        outcomes.put(shard.getId(), Outcome.MAJORITY_LOST);
      } else if (!Collections.disjoint(
          Sets.union(holders, Quorums.listAllMembers(status)), lostNodes)) {
        directory.writeLostMembers(lostNodes);
        outcomes.put(shard.getId(), Outcome.MAJORITY_SURVIVES);
      }
    }
    return outcomes;
  }

  private static void requireOtherNodes(
      NodeSettings settings, Topology topology, Set<String> lostNodes) {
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
