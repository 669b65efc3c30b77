package dev.legate.cluster.topology;

import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A topology under construction, and the limits on what its nodes can receive.
 *
 * @param destinations the nodes that stay in the site and answer
 */
record PlacementPlan(Topology.Builder topology, List<String> destinations, DiskSpace disks) {
  /** Bounds the snapshot traffic that rebalancing and rebuilding send to one node. */
  private static final int MAX_INCOMING_MOVES = 2;

  /** Returns whether those of {@code members} that are new to the shard can copy it now. */
  boolean canReceive(ShardPlacementOrBuilder shard, List<String> members, double freeFraction) {
    return members.stream()
        .filter(node -> !Placements.listDesiredMembers(shard).contains(node))
        .allMatch(node ->
            countIncomingMoves(node) < MAX_INCOMING_MOVES
                && hasSpace(node, shard.getId(), freeFraction));
  }

  /** Completes {@code kept} with the nodes that have space and the fewest copies. */
  List<String> fillMembers(int shardId, List<String> kept) {
    List<String> members = new ArrayList<>(kept);
    for (int count = kept.size(); count < PlacementPlanner.COPY_COUNT; count++) {
      destinations.stream()
          .filter(node -> !members.contains(node) && hasSpace(node, shardId, 0))
          .min(
              Comparator.comparing(
                      (String node) -> !hasSpace(node, shardId, DiskSpace.PREFERRED_FREE_FRACTION))
                  .thenComparingLong(this::countCopies))
          .ifPresent(members::add);
    }
    return members;
  }

  void addShard(List<String> members) {
    int id = topology.getShardsCount();
    setMembers(topology.addShardsBuilder().setId(id).setCreating(true), members);
  }

  /** Starts a move, unless the shard has these members or no data. */
  void setMembers(ShardPlacement.Builder shard, List<String> members) {
    if (shard.getCreating()) {
      shard.clearMembers().addAllMembers(members);
    } else if (!members.equals(Placements.listDesiredMembers(shard))) {
      Set<String> formerTargets = Placements.listHolders(shard.build());
      formerTargets.removeAll(shard.getMembersList());
      formerTargets.removeAll(members);
      shard.clearFormerTargets().addAllFormerTargets(formerTargets);
      shard.clearTargetMembers().addAllTargetMembers(members);
    }
    ensureLeader(shard);
  }

  /** Keeps the shard's preferred leader for as long as that is a member. */
  void ensureLeader(ShardPlacement.Builder shard) {
    List<String> members = Placements.listDesiredMembers(shard);
    if (!members.contains(shard.getPreferredLeader())) {
      shard.setPreferredLeader(
          Collections.min(members, Comparator.comparingLong(this::countLedShards)));
    }
  }

  private boolean hasSpace(String node, int shardId, double freeFraction) {
    return disks.hasSpace(topology, node, disks.getShardBytes(shardId), freeFraction);
  }

  private long countCopies(String node) {
    return countShards(shard -> Placements.listDesiredMembers(shard).contains(node));
  }

  private long countLedShards(String node) {
    return countShards(shard -> shard.getPreferredLeader().equals(node));
  }

  private long countIncomingMoves(String node) {
    return countShards(shard ->
        shard.getTargetMembersList().contains(node) && !shard.getMembersList().contains(node));
  }

  private long countShards(Predicate<ShardPlacement> condition) {
    return topology.getShardsList().stream().skip(1).filter(condition).count();
  }
}
