package dev.legate.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** A site without nodes, which executes the planner's steps on a table of project sizes. */
final class PlannedSite {
  final Table<Integer, Long, Long> sizes = HashBasedTable.create();
  final Map<Long, Double> requestCounts = new HashMap<>();

  /** In bytes, by node. Other nodes have unlimited space. */
  final Map<String, Long> capacities = new HashMap<>();

  final Map<String, Double> nodeSpeeds = new HashMap<>();
  Topology topology;
  List<String> lostNodes = List.of();
  long movedBytes;
  int leaderChangeCount;

  PlannedSite(int nodeCount) {
    this(nodeCount, 2 * nodeCount);
  }

  PlannedSite(int nodeCount, int shardCount) {
    topology =
        PlacementPlanner.planSite(
            "frankfurt",
            IntStream.range(0, nodeCount).mapToObj(PlannedSite::createAddress).toList(),
            shardCount);
    runToCompletion();
  }

  void addNode() {
    NodeAddress address = createAddress(topology.getNodesCount());
    topology = topology.toBuilder().addNodes(SiteTopology.toTopologyNode(address)).build();
  }

  void addProjects(int shardCount, int projectCount, long sizeBytes) {
    IntStream.rangeClosed(1, projectCount)
        .forEach(id -> sizes.put(id % shardCount + 1, (long) id, sizeBytes));
  }

  List<String> listNodes() {
    return Lists.transform(topology.getNodesList(), TopologyNode::getName);
  }

  List<ShardPlacement> listShards() {
    return topology.getShardsList().subList(1, topology.getShardsCount());
  }

  long getUsedBytes(String node) {
    return sumCopyBytes(topology, node);
  }

  Topology planNextSteps() {
    ProjectLoads loads = new ProjectLoads(sizes.rowMap(), requestCounts);
    DiskSpace disks =
        new DiskSpace(
            topology,
            Maps.transformEntries(capacities, (node, capacity) -> capacity - getUsedBytes(node)),
            id -> loads.getShard(id).storedBytes());
    return PlacementPlanner.planNextSteps(
        new PlacementPlanner.Input(
            topology, Optional.of(loads), disks, nodeSpeeds, lostNodes, lostNodes, List.of()));
  }

  /** Fails if a node runs out of space while it has both its old and its new copies. */
  void runToCompletion() {
    Topology previous;
    do {
      previous = topology;
      Topology plan = planNextSteps();
      for (String node : listNodes()) {
        long peakBytes = sumCopyBytes(plan, node);
        if (peakBytes > getUsedBytes(node)) {
          assertThat(peakBytes).isLessThanOrEqualTo(capacities.getOrDefault(node, Long.MAX_VALUE));
          movedBytes += peakBytes - getUsedBytes(node);
        }
      }
      for (ShardPlacement shard : previous.getShardsList()) {
        String leader = plan.getShards(shard.getId()).getPreferredLeader();
        leaderChangeCount += leader.equals(shard.getPreferredLeader()) ? 0 : 1;
      }
      topology = finishSteps(plan.toBuilder());
    } while (!topology.equals(previous));
  }

  private Topology finishSteps(Topology.Builder plan) {
    for (long id : plan.getMove().getProjectIdsList()) {
      sizes.put(plan.getMove().getTarget(), id, sizes.remove(plan.getMove().getSource(), id));
    }
    for (ShardPlacement.Builder shard : plan.getShardsBuilderList()) {
      List<String> members = List.copyOf(Placements.listDesiredMembers(shard));
      assertThat(members)
          .filteredOn(node -> !shard.getMembersList().contains(node))
          .hasSizeLessThan(2);
      shard.setCreating(false).clearTargetMembers().clearMembers().addAllMembers(members);
    }
    return plan.clearMove().build();
  }

  private long sumCopyBytes(Topology plan, String node) {
    return plan.getShardsList().stream()
        .filter(shard -> Placements.listHolders(shard).contains(node))
        .flatMap(shard -> sizes.row(shard.getId()).values().stream())
        .reduce(0L, Long::sum);
  }

  private static NodeAddress createAddress(int index) {
    return new NodeAddress("node-" + index, "127.0.0.1", 7400, 7401);
  }
}
