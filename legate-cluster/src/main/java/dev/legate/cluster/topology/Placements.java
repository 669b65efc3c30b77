package dev.legate.cluster.topology;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Questions about a {@link Topology}. */
public final class Placements {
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

  /** Returns the member that leads the shard when leaders are spread evenly. */
  public static Optional<String> findPreferredLeader(Topology topology, int shardId) {
    Multiset<String> leaderCounts = HashMultiset.create();
    // The metadata shard has the least work, so it chooses last.
    for (ShardPlacement shard : topology.getShardsList().reversed()) {
      String leader =
          Collections.min(listDesiredMembers(shard), Comparator.comparingInt(leaderCounts::count));
      if (shard.getId() == shardId) {
        return Optional.of(leader);
      }
      leaderCounts.add(leader);
    }
    return Optional.empty();
  }
}
