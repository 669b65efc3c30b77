package dev.legate.cluster.topology;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ProjectMove;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.raft.Quorums;
import dev.legate.core.number.UniqueIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Decides where shards belong. It has no state beyond one plan and does no I/O. */
public final class PlacementPlanner {
  public static final int REPLICA_COUNT = 3;

  /** Bounds the snapshot traffic that rebalancing and rebuilding send to one node. */
  private static final int MAX_INCOMING_MOVES = 2;

  private final Topology.Builder plan;
  private final List<String> lostNodes;
  private final List<String> stayingNodes;
  private final List<String> destinations;
  private final Multiset<String> replicaCounts = HashMultiset.create();
  private final Multiset<String> incomingCounts = HashMultiset.create();

  private PlacementPlanner(
      Topology topology, Predicate<String> isReachable, Predicate<String> isLost) {
    plan = topology.toBuilder();
    List<String> nodes =
        topology.getNodesList().stream()
            .filter(node -> !node.getLeaving())
            .map(TopologyNode::getName)
            .toList();
    List<String> lost = nodes.stream().filter(isLost).toList();
    // Without spare nodes, a shard keeps its lost member in case that returns.
    lostNodes = nodes.size() - lost.size() >= REPLICA_COUNT ? lost : List.of();
    stayingNodes = nodes.stream().filter(node -> !lostNodes.contains(node)).toList();
    destinations = stayingNodes.stream().filter(isReachable).toList();
    countReplicas();
  }

  /** Returns the topology of a new site, which is the same for any order of {@code nodes}. */
  public static Topology planSite(String site, List<NodeAddress> nodes, int shardCount) {
    checkArgument(!nodes.isEmpty(), "A site needs at least one node");
    checkArgument(
        nodes.stream().map(NodeAddress::name).distinct().count() == nodes.size(),
        "Node names must be distinct: %s",
        nodes);
    checkArgument(
        shardCount >= 1 && shardCount < UniqueIds.MAX_SHARD_COUNT,
        "shardCount=%s must be between 1 and %s",
        shardCount,
        UniqueIds.MAX_SHARD_COUNT - 1);
    Topology.Builder empty =
        Topology.newBuilder()
            .setSite(site)
            .setShardsPerThreeNodes(
                Math.max(1, shardCount * REPLICA_COUNT / Math.max(REPLICA_COUNT, nodes.size())));
    nodes.stream()
        .sorted(Comparator.comparing(NodeAddress::name))
        .map(SiteTopology::toTopologyNode)
        .forEach(empty::addNodes);
    PlacementPlanner planner = new PlacementPlanner(empty.build(), _ -> true, _ -> false);
    planner.addShards(shardCount);
    planner.plan.getShardsBuilder(SiteCluster.METADATA_SHARD_ID).setCreating(false);
    return planner.plan.build();
  }

  /** Returns {@code topology} with the next steps towards a balanced site, if there are any. */
  static Topology planNextSteps(
      Topology topology,
      Optional<ProjectLoads> loads,
      Predicate<String> isReachable,
      Predicate<String> isLost) {
    PlacementPlanner planner = new PlacementPlanner(topology, isReachable, isLost);
    planner.plan.getShardsBuilderList().forEach(planner::restoreReplicaCount);
    // Optional work waits while any node is down, which would otherwise skew it.
    if (planner.destinations.equals(planner.stayingNodes)) {
      planner.balanceSite(loads);
    }
    planner.dropEmptiedNodes();
    return planner.plan.build();
  }

  /** Shards move before they split, because that relieves busy nodes sooner. */
  private void balanceSite(Optional<ProjectLoads> loads) {
    // A new shard has no load yet.
    if (plan.getShardsList().stream().anyMatch(ShardPlacement::getCreating)) {
      return;
    }
    if (plan.hasMove()) {
      rebalanceShards();
    } else if (loads.isPresent()) {
      rebalanceShards();
      splitOrAddShards(loads.get());
    }
  }

  private void splitOrAddShards(ProjectLoads loads) {
    int usualCount =
        Math.clamp(
            (long) stayingNodes.size() * plan.getShardsPerThreeNodes() / REPLICA_COUNT,
            1,
            UniqueIds.MAX_SHARD_COUNT - 1);
    Optional<ProjectMove.Builder> split =
        stayingNodes.size() > REPLICA_COUNT && plan.getShardsCount() < UniqueIds.MAX_SHARD_COUNT
            ? ShardSplitter.planSplit(loads, plan.getShardsCount() - 1, usualCount)
            : Optional.empty();
    if (split.isEmpty()) {
      addShards(usualCount);
      return;
    }
    ShardPlacement source = plan.getShards(split.get().getSource());
    if (source.getTargetMembersCount() == 0) {
      int target = plan.getShardsCount();
      plan.setMove(split.get().setTarget(target))
          .addShards(
              ShardPlacement.newBuilder()
                  .setId(target)
                  .setCreating(true)
                  .addAllMembers(source.getMembersList()));
    }
  }

  private void addShards(int projectShardCount) {
    while (plan.getShardsCount() <= projectShardCount) {
      plan.addShards(
          ShardPlacement.newBuilder()
              .setId(plan.getShardsCount())
              .setCreating(true)
              .addAllMembers(fillMembers(List.of())));
      countReplicas();
    }
  }

  private void restoreReplicaCount(ShardPlacement.Builder shard) {
    List<String> desired = Placements.listDesiredMembers(shard);
    List<String> filled = fillMembers(desired.stream().filter(stayingNodes::contains).toList());
    if (!Collections.disjoint(desired, lostNodes) && !canRebuild(shard, filled)) {
      return;
    }
    // A leaving member stays until its successor is reachable.
    if (!filled.equals(desired) && filled.size() >= Math.min(desired.size(), stayingNodes.size())) {
      startMove(shard, filled);
    }
  }

  private boolean canRebuild(ShardPlacementOrBuilder shard, List<String> members) {
    return Quorums.isMajority(shard.getMembersList(), node -> !lostNodes.contains(node))
        && members.stream()
            .filter(node -> !Placements.listDesiredMembers(shard).contains(node))
            .allMatch(node -> incomingCounts.count(node) < MAX_INCOMING_MOVES);
  }

  private void rebalanceShards() {
    plan.getShardsBuilderList().stream()
        .skip(1)
        .filter(shard ->
            shard.getId() != plan.getMove().getSource()
                && shard.getId() != plan.getMove().getTarget())
        .sorted(Comparator.comparing(ShardWeights::getWeight, Comparator.reverseOrder()))
        .forEach(this::rebalanceShard);
  }

  /** Ignores lighter shards, which later fill the gaps that the heavier ones leave. */
  private void rebalanceShard(ShardPlacement.Builder shard) {
    int weight = ShardWeights.getWeight(shard);
    Multiset<String> loads = HashMultiset.create();
    for (ShardPlacementOrBuilder other : plan.getShardsOrBuilderList()) {
      int otherWeight = ShardWeights.getWeight(other);
      if (otherWeight >= weight) {
        Placements.listDesiredMembers(other).forEach(node -> loads.add(node, otherWeight));
      }
    }
    Comparator<String> byLoad = Comparator.comparingInt(loads::count);
    List<String> members = new ArrayList<>(shard.getMembersList());
    String source = Collections.max(members, byLoad);
    Optional<String> destination =
        destinations.stream()
            .filter(node -> !members.contains(node))
            .min(byLoad)
            .filter(node -> loads.count(source) > loads.count(node) + weight)
            .filter(node -> incomingCounts.count(node) < MAX_INCOMING_MOVES);
    if (shard.getTargetMembersCount() == 0 && destination.isPresent()) {
      members.set(members.indexOf(source), destination.get());
      startMove(shard, members);
    }
  }

  private void startMove(ShardPlacement.Builder shard, List<String> members) {
    if (shard.getCreating()) {
      shard.clearMembers().addAllMembers(members);
    } else {
      shard.clearTargetMembers().addAllTargetMembers(members);
    }
    countReplicas();
  }

  private void dropEmptiedNodes() {
    Set<String> holders = new HashSet<>();
    plan.getShardsList().forEach(shard -> holders.addAll(Placements.listHolders(shard)));
    List<TopologyNode> remaining =
        plan.getNodesList().stream()
            .filter(node -> !node.getLeaving() || holders.contains(node.getName()))
            .toList();
    plan.addAllRemovedNodes(
        plan.getNodesList().stream()
            .filter(node -> !remaining.contains(node))
            .map(TopologyNode::getName)
            .toList());
    plan.clearNodes().addAllNodes(remaining);
  }

  private List<String> fillMembers(List<String> kept) {
    List<String> members = new ArrayList<>(kept);
    for (int count = kept.size(); count < REPLICA_COUNT; count++) {
      findLeastLoadedNode(members).ifPresent(members::add);
    }
    return members;
  }

  private Optional<String> findLeastLoadedNode(List<String> excluded) {
    return destinations.stream()
        .filter(node -> !excluded.contains(node))
        .min(Comparator.comparingInt(replicaCounts::count));
  }

  private void countReplicas() {
    replicaCounts.clear();
    incomingCounts.clear();
    for (ShardPlacement shard : Iterables.skip(plan.getShardsList(), 1)) {
      replicaCounts.addAll(Placements.listDesiredMembers(shard));
      shard.getTargetMembersList().stream()
          .filter(node -> !shard.getMembersList().contains(node))
          .forEach(incomingCounts::add);
    }
  }
}
