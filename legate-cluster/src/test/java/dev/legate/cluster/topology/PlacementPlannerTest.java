package dev.legate.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementPlannerTest {
  private final Multiset<Integer> projectCounts = HashMultiset.create();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedNodesTakeOverExistingProjects(boolean settlesAfterEachNode) {
    Topology topology = planSite(3);
    IntStream.rangeClosed(1, 6).forEach(shardId -> projectCounts.add(shardId, 1000));
    for (int index = 3; index < 12; index++) {
      topology =
          topology.toBuilder().addNodes(SiteTopology.toTopologyNode(createAddress(index))).build();
      topology = settlesAfterEachNode ? runToCompletion(topology) : topology;
    }

    topology = runToCompletion(topology);

    assertThat(countReplicas(topology, 6)).hasSize(12).containsOnly(1, 2);
    assertThat(countLeaders(topology, 6)).containsOnly(1);

    IntStream.rangeClosed(1, 24).forEach(shardId -> projectCounts.add(shardId, 10_000));
    topology = runToCompletion(topology);

    assertThat(countReplicas(topology, 24)).containsOnly(6);
    assertThat(countLeaders(topology, 24)).containsOnly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12, 29})
  void newSiteIsBalancedAndItsFirstProjectsMoveNothing(int nodeCount) {
    Topology topology = runToCompletion(planSite(nodeCount));
    projectCounts.addAll(List.of(1, 1, 2));

    assertThat(runToCompletion(topology)).isEqualTo(topology);
    assertThat(countReplicas(topology, 2 * nodeCount)).containsOnly(6);
    assertThat(countLeaders(topology, 2 * nodeCount)).containsOnly(2);
  }

  private Topology runToCompletion(Topology topology) {
    Topology.Builder next =
        PlacementPlanner.planNextSteps(
            ShardWeights.updateWeights(topology, projectCounts), _ -> true)
            .toBuilder();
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
    return PlacementPlanner.planSite(
        "frankfurt",
        IntStream.range(0, nodeCount).mapToObj(PlacementPlannerTest::createAddress).toList(),
        2 * nodeCount);
  }

  private static NodeAddress createAddress(int index) {
    return new NodeAddress("node-" + index, "127.0.0.1", 7400, 7401);
  }
}
