package dev.legate.cluster.topology;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.proto.TopologyNodeOrBuilder;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Questions about a {@link Topology}. */
public final class Placements {
  private Placements() {}

  /**
   * Returns the nodes that keep a copy: the members, and those that a move adds or may have added.
   */
  public static Set<String> listHolders(ShardPlacement shard) {
    Set<String> holders = new LinkedHashSet<>(shard.getMembersList());
    holders.addAll(shard.getTargetMembersList());
    holders.addAll(shard.getFormerTargetsList());
    return holders;
  }

  /** Returns the nodes that keep a read copy. */
  public static List<String> listReaders(ShardPlacement shard) {
    if (shard.getReadersCount() == 0) {
      return List.of();
    }
    Set<String> holders = listHolders(shard);
    return shard.getReadersList().stream().filter(node -> !holders.contains(node)).toList();
  }

  public static List<String> listDesiredMembers(ShardPlacementOrBuilder shard) {
    return shard.getTargetMembersCount() > 0
        ? shard.getTargetMembersList()
        : shard.getMembersList();
  }

  static boolean hasMoves(Topology topology) {
    return topology.hasMove()
        || topology.getShardsList().stream().anyMatch(shard -> shard.getTargetMembersCount() > 0);
  }

  static double getSpeed(TopologyNodeOrBuilder node) {
    return node.hasSpeed() ? node.getSpeed() : 1;
  }

  public static Optional<TopologyNode> findNode(Topology topology, String name) {
    for (TopologyNode node : topology.getNodesList()) {
      if (node.getName().equals(name)) {
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }

  /** Returns the IDs of the shards that can hold projects. */
  public static List<Integer> listProjectShards(Topology topology) {
    return topology.getShardsList().stream()
        .filter(shard -> shard.getId() != SiteCluster.METADATA_SHARD_ID && !shard.getCreating())
        .map(ShardPlacement::getId)
        .toList();
  }

  /** Returns the shards for new projects: those whose nodes all have space, if there are any. */
  static List<Integer> listAssignableShards(Topology topology) {
    Set<String> fullNodes =
        topology.getNodesList().stream()
            .filter(TopologyNode::getLowOnSpace)
            .map(TopologyNode::getName)
            .collect(Collectors.toSet());
    List<Integer> shardIds = listProjectShards(topology);
    List<Integer> preferred =
        shardIds.stream()
            .filter(id -> Collections.disjoint(listHolders(topology.getShards(id)), fullNodes))
            .toList();
    return preferred.isEmpty() ? shardIds : preferred;
  }

  /** Returns the other shards to which a project of {@code shardId} can move now. */
  static List<Integer> listShardsWithSameNodes(Topology topology, int shardId) {
    ShardPlacement source = topology.getShards(shardId);
    return topology.getShardsList().stream()
        .filter(shard -> shard.getId() != SiteCluster.METADATA_SHARD_ID && shard.getId() != shardId)
        .filter(shard -> shard.getTargetMembersCount() + source.getTargetMembersCount() == 0)
        .filter(shard -> listHolders(shard).equals(listHolders(source)))
        .map(ShardPlacement::getId)
        .toList();
  }

  /** Returns the fraction of its preferred leader's project shards that precede this one. */
  public static double computeLeaderRank(Topology topology, int shardId) {
    Optional<String> leader = findPreferredLeader(topology, shardId);
    List<Integer> shardIds =
        listProjectShards(topology).stream()
            .filter(id -> findPreferredLeader(topology, id).equals(leader))
            .toList();
    return shardIds.contains(shardId) ? (double) shardIds.indexOf(shardId) / shardIds.size() : 0;
  }

  /** Returns the member that leads the shard when work is spread evenly. */
  public static Optional<String> findPreferredLeader(Topology topology, int shardId) {
    return topology.getShardsList().stream()
        .skip(shardId)
        .findFirst()
        .map(ShardPlacement::getPreferredLeader)
        .filter(node -> !node.isEmpty());
  }
}
