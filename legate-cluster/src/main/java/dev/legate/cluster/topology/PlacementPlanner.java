package dev.legate.cluster.topology;

import static com.google.common.base.Preconditions.checkArgument;

import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ProjectMove;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.raft.Quorums;
import dev.legate.core.number.UniqueIds;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides where shards belong. It has no state beyond one plan and does no I/O. */
public final class PlacementPlanner {
  public static final int COPY_COUNT = 3;

  private static final double SPEED_TOLERANCE = 0.1;

  /**
   * All that a plan depends on.
   *
   * @param loads empty if no measurement describes the topology
   * @param lostNodes the nodes that have been silent for the rebuild delay
   * @param recoveredShardIds the shards that have a quorum although most of their members in {@code
   *     topology} are lost, as after a forced recovery
   */
  record Input(
      Topology topology,
      Optional<ProjectLoads> loads,
      DiskSpace disks,
      Map<String, Double> nodeSpeeds,
      List<String> unreachableNodes,
      List<String> lostNodes,
      List<Integer> recoveredShardIds) {}

  private final Topology.Builder topology;
  private final PlacementPlan plan;
  private final List<String> lostNodes;
  private final List<String> stayingNodes;
  private final List<Integer> recoveredShardIds;

  private PlacementPlanner(Input input) {
    topology = input.topology().toBuilder();
    recoveredShardIds = input.recoveredShardIds();
    List<String> nodes =
        topology.getNodesList().stream()
            .filter(node -> !node.getLeaving())
            .map(TopologyNode::getName)
            .toList();
    List<String> lost = nodes.stream().filter(input.lostNodes()::contains).toList();
    // Without spare nodes, a shard keeps its lost member in case that returns.
    lostNodes = nodes.size() - lost.size() >= COPY_COUNT ? lost : List.of();
    stayingNodes = nodes.stream().filter(node -> !lostNodes.contains(node)).toList();
    plan =
        new PlacementPlan(
            topology,
            stayingNodes.stream().filter(node -> !input.unreachableNodes().contains(node)).toList(),
            input.disks());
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
                Math.max(1, shardCount * COPY_COUNT / Math.max(COPY_COUNT, nodes.size())));
    nodes.stream()
        .sorted(Comparator.comparing(NodeAddress::name))
        .map(SiteTopology::toTopologyNode)
        .forEach(empty::addNodes);
    PlacementPlanner planner =
        new PlacementPlanner(
            new Input(
                empty.build(),
                Optional.empty(),
                DiskSpace.UNLIMITED,
                Map.of(),
                List.of(),
                List.of(),
                List.of()));
    planner.addShards(shardCount);
    planner.topology.getShardsBuilder(SiteCluster.METADATA_SHARD_ID).setCreating(false);
    return planner.topology.build();
  }

  /** Returns the topology with the next steps towards a balanced site, if there are any. */
  static Topology planNextSteps(Input input) {
    PlacementPlanner planner = new PlacementPlanner(input);
    planner.topology.getShardsBuilderList().forEach(planner.plan::ensureLeader);
    planner.topology.getShardsBuilderList().forEach(planner::restoreCopyCount);
    planner.updateSpeeds(input.nodeSpeeds());
    input.loads().ifPresent(planner::balanceSite);
    planner.dropEmptiedNodes();
    return planner.topology.build();
  }

  private void updateSpeeds(Map<String, Double> measuredSpeeds) {
    for (TopologyNode.Builder node : topology.getNodesBuilderList()) {
      double stored = Placements.getSpeed(node);
      double measured = measuredSpeeds.getOrDefault(node.getName(), stored);
      if (Math.abs(measured / stored - 1) > SPEED_TOLERANCE) {
        node.setSpeed(measured);
      }
    }
  }

  private void balanceSite(ProjectLoads loads) {
    for (TopologyNode.Builder node : topology.getNodesBuilderList()) {
      node.setLowOnSpace(!hasSpace(node.getName(), 0));
    }
    new ShardBalancer(plan, loads, _ -> true).moveShardsFromFullNodes();
    // A node that is down, or a shard that has no load yet, would skew the optional work.
    if (!plan.destinations().equals(stayingNodes)
        || topology.getShardsList().stream().anyMatch(ShardPlacement::getCreating)) {
      return;
    }
    // Shards move before they split, because that relieves busy nodes sooner.
    balanceLoads(loads);
    if (!topology.hasMove()) {
      splitOrAddShards(loads);
    }
  }

  /** The busiest shards get the fastest nodes, and the others then make room for them. */
  private void balanceLoads(ProjectLoads loads) {
    Imbalance imbalance = new Imbalance(plan, loads);
    for (ShardPlacement.Builder shard : topology.getShardsBuilderList()) {
      shard.setSharesPushes(imbalance.shouldSharePushes(shard));
    }
    List<Integer> busyIds =
        topology.getShardsList().stream()
            .filter(ShardPlacement::getSharesPushes)
            .map(ShardPlacement::getId)
            .sorted(Comparator.comparingDouble(id -> -loads.getShard(id).requestCount()))
            .toList();
    for (int id : busyIds) {
      List<Integer> busierIds = busyIds.subList(0, busyIds.indexOf(id) + 1);
      new ShardBalancer(plan, loads, busierIds::contains).balanceLoads(other -> other == id);
    }
    new ShardBalancer(plan, loads, _ -> true).balanceLoads(id -> !busyIds.contains(id));
  }

  private void splitOrAddShards(ProjectLoads loads) {
    int usualCount =
        Math.clamp(
            (long) stayingNodes.size() * topology.getShardsPerThreeNodes() / COPY_COUNT,
            1,
            UniqueIds.MAX_SHARD_COUNT - 1);
    Optional<ProjectMove.Builder> split =
        stayingNodes.size() > COPY_COUNT && topology.getShardsCount() < UniqueIds.MAX_SHARD_COUNT
            ? ShardSplitter.planSplit(
                loads, topology.getShardsCount() - 1, usualCount, this::canSplit)
            : Optional.empty();
    if (split.isPresent()) {
      topology.setMove(split.get().setTarget(topology.getShardsCount()));
      plan.addShard(topology.getShards(split.get().getSource()).getMembersList());
    } else if (!Placements.hasMoves(topology.build())) {
      addShards(usualCount);
    }
  }

  /** A split copies about half of the shard on each of its nodes. */
  private boolean canSplit(int shardId) {
    ShardPlacement shard = topology.getShards(shardId);
    long copiedBytes = plan.disks().getShardBytes(shardId) / 2;
    return shard.getTargetMembersCount() == 0
        && shard.getMembersList().stream().allMatch(node -> hasSpace(node, copiedBytes));
  }

  private boolean hasSpace(String node, long addedBytes) {
    return plan.disks().hasSpace(topology, node, addedBytes, DiskSpace.MIN_FREE_FRACTION);
  }

  private void addShards(int projectShardCount) {
    while (topology.getShardsCount() <= projectShardCount) {
      List<String> members = plan.fillMembers(topology.getShardsCount(), List.of());
      if (members.size() < Math.clamp(stayingNodes.size(), 1, COPY_COUNT)) {
        return;
      }
      plan.addShard(members);
    }
  }

  private void restoreCopyCount(ShardPlacement.Builder shard) {
    List<String> desired = Placements.listDesiredMembers(shard);
    List<String> filled =
        plan.fillMembers(shard.getId(), desired.stream().filter(stayingNodes::contains).toList());
    if (!Collections.disjoint(desired, lostNodes) && !canRebuild(shard, filled)) {
      return;
    }
    // A leaving member stays until a successor is reachable and has space.
    if (!filled.equals(desired) && filled.size() >= Math.min(desired.size(), stayingNodes.size())) {
      plan.setMembers(shard, filled);
    }
  }

  private boolean canRebuild(ShardPlacementOrBuilder shard, List<String> members) {
    return (recoveredShardIds.contains(shard.getId())
            || Quorums.isMajority(shard.getMembersList(), node -> !lostNodes.contains(node)))
        && plan.canReceive(shard, members, 0);
  }

  private void dropEmptiedNodes() {
    Set<String> holders = new HashSet<>();
    topology.getShardsList().forEach(shard -> holders.addAll(Placements.listHolders(shard)));
    List<TopologyNode> remaining =
        topology.getNodesList().stream()
            .filter(node -> !node.getLeaving() || holders.contains(node.getName()))
            .toList();
    topology.addAllRemovedNodes(
        topology.getNodesList().stream()
            .filter(node -> !remaining.contains(node))
            .map(TopologyNode::getName)
            .toList());
    topology.clearNodes().addAllNodes(remaining);
  }
}
