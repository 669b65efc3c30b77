package dev.legate.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementPlannerTest {
  private final Table<Integer, Long, Long> sizes = HashBasedTable.create();
  private final Map<Long, Double> requestCounts = new HashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedNodesTakeOverExistingProjects(boolean settlesAfterEachNode) {
    Topology topology = planSite(3);
    addProjects(6, 1200);
    for (int index = 3; index < 12; index++) {
      topology =
          topology.toBuilder().addNodes(SiteTopology.toTopologyNode(createAddress(index))).build();
      topology = settlesAfterEachNode ? runToCompletion(topology) : topology;
    }

    topology = runToCompletion(topology);

    assertThat(sizes.rowKeySet()).hasSize(24);
    assertThat(countReplicas(topology, 24)).hasSize(12).allMatch(count -> count >= 5 && count <= 7);
    assertThat(countLeaders(topology, 24)).hasSize(12).allMatch(count -> count <= 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyOrLargeProjectLosesItsNeighbors(boolean busy) {
    addProjects(12, 240);
    if (busy) {
      requestCounts.put(12L, 1e6);
    } else {
      sizes.put(1, 12L, 1L << 30);
    }

    Topology topology = runToCompletion(planSite(6));

    assertThat(sizes.row(1)).containsOnlyKeys(12L);
    assertThat(topology.getShardsCount()).isEqualTo(14);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12, 29})
  void newSiteIsBalancedAndItsFirstProjectsMoveNothing(int nodeCount) {
    Topology topology = runToCompletion(planSite(nodeCount));
    addProjects(2, 3);

    assertThat(runToCompletion(topology)).isEqualTo(topology);
    assertThat(countReplicas(topology, 2 * nodeCount)).containsOnly(6);
    assertThat(countLeaders(topology, 2 * nodeCount)).containsOnly(2);
  }

  @Test
  void rebuildsFewReplicasAtOnceAndOnlyOnSpareNodes() {
    assertThat(listRebuildingShards(3, "node-0")).isEmpty();
    assertThat(listRebuildingShards(4, "node-0", "node-1")).isEmpty();

    List<ShardPlacement> shards = listRebuildingShards(4, "node-0");
    assertThat(shards).allMatch(shard -> !shard.getTargetMembersList().contains("node-0"));
    assertThat(
            countOccurrences(
                shards.stream()
                    .filter(shard -> shard.getId() > 0)
                    .map(shard -> shard.getTargetMembers(2))
                    .toList()))
        .containsExactly(2, 2, 2);
  }

  @Test
  void rebuildsNoShardThatHasLostItsMajority() {
    assertThat(listRebuildingShards(5, "node-0", "node-1"))
        .isNotEmpty()
        .noneMatch(shard -> shard.getMembersList().containsAll(List.of("node-0", "node-1")));
  }

  @Test
  void ranksShardsOfOneLeaderFromLightestToHeaviest() {
    Topology.Builder topology = runToCompletion(planSite(1, 2)).toBuilder();
    topology.getShardsBuilder(1).setWeight(4);
    topology.getShardsBuilder(2).setWeight(1);

    assertThat(
            IntStream.of(0, 1, 2)
                .mapToDouble(id -> Placements.computeWeightRank(topology.build(), id)))
        .containsExactly(0.0, 0.5, 0.0);
  }

  private List<ShardPlacement> listRebuildingShards(int nodeCount, String... lostNodes) {
    Predicate<String> isLost = List.of(lostNodes)::contains;
    Topology topology = runToCompletion(planSite(nodeCount, 20));
    return PlacementPlanner.planNextSteps(topology, Optional.empty(), isLost.negate(), isLost)
        .getShardsList()
        .stream()
        .filter(shard -> shard.getTargetMembersCount() > 0)
        .toList();
  }

  private void addProjects(int shardCount, int projectCount) {
    IntStream.rangeClosed(1, projectCount)
        .forEach(id -> sizes.put(id % shardCount + 1, (long) id, 0L));
  }

  private Topology runToCompletion(Topology topology) {
    ProjectLoads loads = new ProjectLoads(sizes, requestCounts);
    Topology.Builder next =
        PlacementPlanner.planNextSteps(
            ShardWeights.updateWeights(topology, loads), Optional.of(loads), _ -> true, _ -> false)
            .toBuilder();
    for (long id : next.getMove().getProjectIdsList()) {
      sizes.put(next.getMove().getTarget(), id, sizes.remove(next.getMove().getSource(), id));
    }
    next.clearMove();
    for (ShardPlacement.Builder shard : next.getShardsBuilderList()) {
      List<String> members = List.copyOf(Placements.listDesiredMembers(shard));
      shard.setCreating(false).clearTargetMembers().clearMembers().addAllMembers(members);
    }
    return next.build().equals(topology) ? topology : runToCompletion(next.build());
  }

  /** Returns how many of the shards from 1 to {@code lastShardId} each of their holders has. */
  private static List<Integer> countReplicas(Topology topology, int lastShardId) {
    return countOccurrences(
        topology.getShardsList().subList(1, lastShardId + 1).stream()
            .flatMap(shard -> shard.getMembersList().stream())
            .toList());
  }

  private static List<Integer> countLeaders(Topology topology, int lastShardId) {
    return countOccurrences(LeaderPlanner.planLeaders(topology).subList(1, lastShardId + 1));
  }

  private static List<Integer> countOccurrences(List<String> nodes) {
    return HashMultiset.create(nodes).entrySet().stream().map(Multiset.Entry::getCount).toList();
  }

  private static Topology planSite(int nodeCount) {
    return planSite(nodeCount, 2 * nodeCount);
  }

  private static Topology planSite(int nodeCount, int shardCount) {
    return PlacementPlanner.planSite(
        "frankfurt",
        IntStream.range(0, nodeCount).mapToObj(PlacementPlannerTest::createAddress).toList(),
        shardCount);
  }

  private static NodeAddress createAddress(int index) {
    return new NodeAddress("node-" + index, "127.0.0.1", 7400, 7401);
  }
}
