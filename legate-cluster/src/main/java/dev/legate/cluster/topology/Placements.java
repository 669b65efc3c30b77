package dev.legate.cluster.topology;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Questions about a {@link Topology}. */
public final class Placements {
  private static final LoadingCache<Topology, List<String>> PREFERRED_LEADERS =
      Caffeine.newBuilder()
          .maximumSize(4)
          .executor(Runnable::run)
          .build(LeaderPlanner::planLeaders);

  private Placements() {}

  /** Returns the nodes that keep a replica: the members, and those that are about to become one. */
  public static Set<String> listHolders(ShardPlacement shard) {
    Set<String> holders = new LinkedHashSet<>(shard.getMembersList());
    holders.addAll(shard.getTargetMembersList());
    return holders;
  }

  public static List<String> listDesiredMembers(ShardPlacementOrBuilder shard) {
    return shard.getTargetMembersCount() > 0
        ? shard.getTargetMembersList()
        : shard.getMembersList();
  }

  public static Optional<TopologyNode> findNode(Topology topology, String name) {
    return topology.getNodesList().stream().filter(node -> node.getName().equals(name)).findAny();
  }

  /** Returns the IDs of the shards to which a project can be assigned. */
  public static List<Integer> listProjectShards(Topology topology) {
    return topology.getShardsList().stream()
        .filter(shard -> shard.getId() != SiteCluster.METADATA_SHARD_ID && !shard.getCreating())
        .map(ShardPlacement::getId)
        .toList();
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

  /**
   * Returns the fraction of its preferred leader's project shards that precede this one in weight.
   */
  public static double computeWeightRank(Topology topology, int shardId) {
    List<String> leaders = PREFERRED_LEADERS.get(topology);
    List<Integer> shardIds =
        listProjectShards(topology).stream()
            .filter(id -> leaders.get(id).equals(leaders.get(shardId)))
            .sorted(Comparator.comparingInt(id -> ShardWeights.getWeight(topology.getShards(id))))
            .toList();
    return shardIds.contains(shardId) ? (double) shardIds.indexOf(shardId) / shardIds.size() : 0;
  }

  /** Returns the member that leads the shard when work is spread evenly. */
  public static Optional<String> findPreferredLeader(Topology topology, int shardId) {
    return PREFERRED_LEADERS.get(topology).stream().skip(shardId).findFirst();
  }
}
