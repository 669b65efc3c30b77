package dev.legate.cluster.topology;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Chooses the leaders that spread a topology's work evenly. Every node gets the same result. */
final class LeaderPlanner {
  /** A leader also parses the pushes and runs the streams: this many times a follower's work. */
  private static final int LEADER_LOAD = 2;

  private final List<ShardPlacement> shards;
  private final String[] leaders;
  private final Multiset<String> loads = HashMultiset.create();

  private LeaderPlanner(Topology topology) {
    shards =
        topology.getShardsList().stream()
            .sorted(Comparator.comparingInt(ShardWeights::getWeight))
            .toList()
            .reversed();
    leaders = new String[shards.size()];
  }

  /** Returns the leaders by shard ID. */
  static List<String> planLeaders(Topology topology) {
    LeaderPlanner planner = new LeaderPlanner(topology);
    planner.shards.stream().map(ShardWeights::getWeight).distinct().forEach(planner::assignLeaders);
    return List.of(planner.leaders);
  }

  /** Assigns the shards of one weight, after all heavier ones. */
  private void assignLeaders(int weight) {
    List<ShardPlacement> group =
        shards.stream().filter(shard -> ShardWeights.getWeight(shard) == weight).toList();
    int leaderLoad = LEADER_LOAD * weight;
    for (ShardPlacement shard : group) {
      Placements.listDesiredMembers(shard).forEach(node -> loads.add(node, weight));
    }
    for (ShardPlacement shard : group) {
      leaders[shard.getId()] =
          Collections.min(
              Placements.listDesiredMembers(shard), Comparator.comparingInt(loads::count));
      loads.add(leaders[shard.getId()], leaderLoad);
    }
    boolean improved = weight > 0;
    while (improved) {
      improved = false;
      for (ShardPlacement shard : group) {
        String node = leaders[shard.getId()];
        improved |= tryShiftLeader(group, node, loads.count(node) - leaderLoad, new HashSet<>());
      }
    }
  }

  /**
   * Takes a leadership from {@code source} and adds one to a node with less than {@code loadLimit},
   * through a chain of transfers if the two share no shard.
   */
  private boolean tryShiftLeader(
      List<ShardPlacement> group, String source, int loadLimit, Set<String> visited) {
    visited.add(source);
    for (ShardPlacement shard : group) {
      if (!leaders[shard.getId()].equals(source)) {
        continue;
      }
      for (String node : Placements.listDesiredMembers(shard)) {
        if (!visited.contains(node)
            && (loads.count(node) < loadLimit || tryShiftLeader(group, node, loadLimit, visited))) {
          int leaderLoad = LEADER_LOAD * ShardWeights.getWeight(shard);
          leaders[shard.getId()] = node;
          loads.remove(source, leaderLoad);
          loads.add(node, leaderLoad);
          return true;
        }
      }
    }
    return false;
  }
}
