package dev.legate.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementPlannerTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedNodesTakeOverExistingProjects(boolean settlesAfterEachNode) {
    PlannedSite site = new PlannedSite(3);
    site.addProjects(6, 1200, 0);
    while (site.listNodes().size() < 12) {
      site.addNode();
      if (settlesAfterEachNode) {
        site.runToCompletion();
      }
    }

    site.runToCompletion();

    assertThat(site.sizes.rowKeySet()).hasSize(24);
    assertThat(countCopies(site)).hasSize(12).allMatch(count -> count >= 5 && count <= 7);
    assertThat(countLeaders(site)).hasSize(12).allMatch(count -> count <= 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyOrLargeProjectLosesItsNeighbors(boolean busy) {
    PlannedSite site = new PlannedSite(6);
    site.addProjects(12, 240, 0);
    if (busy) {
      site.requestCounts.put(12L, 1e6);
    } else {
      site.sizes.put(1, 12L, GIB);
    }

    site.runToCompletion();

    assertThat(site.sizes.row(1)).containsOnlyKeys(12L);
    assertThat(site.listShards()).hasSize(13);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12, 29})
  void newSiteIsBalancedAndItsFirstProjectsMoveNothing(int nodeCount) {
    PlannedSite site = new PlannedSite(nodeCount);
    site.addProjects(2, 3, 0);
    site.requestCounts.put(1L, 200.0);

    assertThat(site.planNextSteps()).isEqualTo(site.topology);
    assertThat(countCopies(site)).containsOnly(6);
    assertThat(countLeaders(site)).containsOnly(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void importMovesFewBytesAndFillsNoDisk(long seed) {
    PlannedSite site = new PlannedSite(17);
    site.listNodes().forEach(node -> site.capacities.put(node, 22 * GIB));
    Random random = new Random(seed);
    int projectCount = 13_000;
    for (int index = 0; index < projectCount; index++) {
      double share =
          Math.pow((index + 1.0) / projectCount, 0.4) - Math.pow(1.0 * index / projectCount, 0.4);
      List<Integer> shardIds = Placements.listAssignableShards(site.topology);
      site.sizes.put(
          shardIds.get(random.nextInt(shardIds.size())), index + 1L, (long) (share * 80 * GIB));
      site.requestCounts.put(index + 1L, 2 + share * 5000);
      if (index % (1 + index / 20) == 0) {
        site.runToCompletion();
      }
    }
    site.runToCompletion();

    assertThat(site.movedBytes).isLessThan(20 * GIB);
    assertThat(site.leaderChangeCount).isLessThan(120);
    assertThat(site.listNodes()).allMatch(node -> site.getUsedBytes(node) < 18 * GIB);
  }

  @Test
  void busiestProjectOfGrownSiteSharesItsPushesAmongTheFastestNodes() {
    PlannedSite site = new PlannedSite(3);
    site.addProjects(6, 2000, 0);
    LongStream.rangeClosed(1, 2000).forEach(id -> site.requestCounts.put(id, 1e5 / id));
    while (site.listNodes().size() < 30) {
      site.addNode();
    }

    site.runToCompletion();
    List<String> fastNodes = List.of("node-7", "node-8", "node-9");
    fastNodes.forEach(node -> site.nodeSpeeds.put(node, 1.2));
    site.runToCompletion();

    int shardId = Iterables.getOnlyElement(site.sizes.column(1L).keySet());
    ShardPlacement busiest = site.topology.getShards(shardId);
    assertThat(site.listShards())
        .filteredOn(ShardPlacement::getSharesPushes)
        .contains(busiest)
        .hasSizeLessThan(4);
    assertThat(busiest.getMembersList()).hasSameElementsAs(fastNodes);
    assertThat(site.listShards())
        .filteredOn(shard -> fastNodes.contains(shard.getPreferredLeader()))
        .containsExactly(busiest);
  }

  @Test
  void slowNodeLeadsFewerShards() {
    PlannedSite site = new PlannedSite(3);
    site.nodeSpeeds.putAll(Map.of("node-0", 0.6, "node-1", 1.2, "node-2", 1.2));

    site.runToCompletion();

    assertThat(site.listShards()).noneMatch(shard -> shard.getPreferredLeader().equals("node-0"));
    assertThat(site.leaderChangeCount).isEqualTo(2);
  }

  @Test
  void shardsLeaveFullDiskAndDoNotReturn() {
    PlannedSite site = new PlannedSite(5);
    site.addProjects(10, 100, GIB);
    site.capacities.put("node-0", 45 * GIB);

    Topology plan = site.planNextSteps();
    site.runToCompletion();

    assertThat(Placements.listAssignableShards(plan))
        .hasSize(4)
        .noneMatch(id -> plan.getShards(id).getMembersList().contains("node-0"));
    assertThat(site.getUsedBytes("node-0")).isEqualTo(40 * GIB);
    assertThat(site.movedBytes).isEqualTo(20 * GIB);
    assertThat(Placements.listAssignableShards(site.topology)).hasSize(10);
  }

  @Test
  void fullSiteMovesNothingAndStillAssignsProjects() {
    PlannedSite site = new PlannedSite(5);
    site.addProjects(10, 100, GIB);
    site.listNodes().forEach(node -> site.capacities.put(node, 62 * GIB));

    site.runToCompletion();

    assertThat(site.movedBytes).isZero();
    assertThat(Placements.listAssignableShards(site.topology)).hasSize(10);
  }

  @Test
  void addedNodeGetsOnlyWhatItsDiskHolds() {
    PlannedSite site = new PlannedSite(5);
    site.addProjects(10, 100, GIB);
    site.addNode();
    site.capacities.put("node-5", 30 * GIB);

    site.runToCompletion();

    assertThat(site.getUsedBytes("node-5")).isBetween(10 * GIB, 24 * GIB);
  }

  @Test
  void rebuildsOnlyOnNodesWithSpace() {
    PlannedSite site = new PlannedSite(6);
    site.addProjects(12, 120, GIB);
    site.listNodes().subList(0, 5).forEach(node -> site.capacities.put(node, 69 * GIB));
    site.lostNodes = List.of("node-0");

    site.runToCompletion();

    assertThat(site.getUsedBytes("node-0")).isZero();
    assertThat(site.getUsedBytes("node-5")).isEqualTo(120 * GIB);
  }

  @Test
  void rebuildsFewCopiesAtOnceAndOnlyOnSpareNodes() {
    assertThat(listRebuildingShards(3, "node-0")).isEmpty();
    assertThat(listRebuildingShards(4, "node-0", "node-1")).isEmpty();

    List<ShardPlacement> shards = listRebuildingShards(4, "node-0");
    assertThat(shards).allMatch(shard -> !shard.getTargetMembersList().contains("node-0"));
    assertThat(
            countOccurrences(
                shards.stream()
                    .filter(shard -> shard.getId() > 0)
                    .map(shard -> shard.getTargetMembers(2))))
        .containsExactly(2, 2, 2);
  }

  @Test
  void rebuildsNoShardThatHasLostItsMajority() {
    assertThat(listRebuildingShards(5, "node-0", "node-1"))
        .isNotEmpty()
        .noneMatch(shard -> shard.getMembersList().containsAll(List.of("node-0", "node-1")));
  }

  @Test
  void assignsLeadersToTopologyOfFormat3() {
    PlannedSite site = new PlannedSite(3);
    Topology.Builder stored = site.topology.toBuilder();
    stored.getShardsBuilderList().forEach(ShardPlacement.Builder::clearPreferredLeader);
    site.topology = stored.build();

    site.runToCompletion();

    assertThat(countLeaders(site)).containsExactly(2, 2, 2);
  }

  @Test
  void ranksProjectShardsOfOneLeader() {
    Topology topology = new PlannedSite(1, 2).topology;

    assertThat(IntStream.of(0, 1, 2).mapToDouble(id -> Placements.computeLeaderRank(topology, id)))
        .containsExactly(0.0, 0.0, 0.5);
  }

  private static List<ShardPlacement> listRebuildingShards(int nodeCount, String... lostNodes) {
    PlannedSite site = new PlannedSite(nodeCount, 20);
    site.lostNodes = List.of(lostNodes);
    return site.planNextSteps().getShardsList().stream()
        .filter(shard -> shard.getTargetMembersCount() > 0)
        .toList();
  }

  private static List<Integer> countCopies(PlannedSite site) {
    return countOccurrences(
        site.listShards().stream().flatMap(shard -> shard.getMembersList().stream()));
  }

  private static List<Integer> countLeaders(PlannedSite site) {
    return countOccurrences(site.listShards().stream().map(ShardPlacement::getPreferredLeader));
  }

  private static List<Integer> countOccurrences(Stream<String> nodes) {
    return HashMultiset.create(nodes.toList()).entrySet().stream()
        .map(Multiset.Entry::getCount)
        .toList();
  }
}
