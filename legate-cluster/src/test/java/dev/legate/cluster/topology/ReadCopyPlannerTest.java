package dev.legate.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableTable;
import dev.legate.cluster.proto.Topology;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadCopyPlannerTest {
  private static final int SHARD_ID = 1;

  private final ReadCopyPlanner planner = new ReadCopyPlanner(/* fetchesPerCopy= */ 100);
  private final Set<String> unhealthyNodes = new HashSet<>();
  private Topology topology = createTopology();
  private DiskSpace disks = DiskSpace.UNLIMITED;

  @Test
  void addsACopyForEachFurtherShareOfFetchesOnTheLeastBusyNodes() {
    assertThat(planReaders(300, Duration.ofSeconds(1))).isEmpty();
    assertThat(planReaders(450, Duration.ofSeconds(1))).containsExactly("e", "f");
    assertThat(planReaders(5000, Duration.ofSeconds(1))).containsExactly("d", "e", "f");
  }

  @Test
  void keepsCopiesThroughAPauseAndThenRemovesThem() {
    assertThat(planReaders(500, Duration.ofSeconds(1))).hasSize(2);
    assertThat(planReaders(0, Duration.ofMinutes(20))).hasSize(2);
    assertThat(planReaders(0, Duration.ofHours(1))).isEmpty();
  }

  @Test
  void newLeaderKeepsThePresentCopies() {
    Topology.Builder withReader = topology.toBuilder();
    withReader.getShardsBuilder(SHARD_ID).addReaders("f");
    topology = withReader.build();

    assertThat(planReaders(0, Duration.ofSeconds(1))).containsExactly("f");
  }

  @Test
  void replacesAnUnhealthyCopyAndAvoidsAFullDisk() {
    assertThat(planReaders(400, Duration.ofSeconds(1))).containsExactly("e");
    unhealthyNodes.add("e");
    disks = new DiskSpace(topology, Map.of("f", 110L), _ -> 100);

    assertThat(planReaders(400, Duration.ofSeconds(1))).containsExactly("d", "e");
  }

  /** Node d serves a few fetches of another shard. */
  private List<String> planReaders(long fetchesPerSecond, Duration interval) {
    planner.recordFetches(
        ImmutableTable.<String, Integer, Long>builder()
            .put("a", SHARD_ID, fetchesPerSecond * interval.toSeconds())
            .put("d", SHARD_ID + 1, interval.toSeconds())
            .buildOrThrow(),
        interval);
    topology = planner.planReaders(topology, node -> !unhealthyNodes.contains(node), disks);
    return topology.getShards(SHARD_ID).getReadersList();
  }

  private static Topology createTopology() {
    Topology.Builder topology = Topology.newBuilder();
    List.of("a", "b", "c", "d", "e", "f").forEach(name -> topology.addNodesBuilder().setName(name));
    for (int id = 0; id <= SHARD_ID; id++) {
      topology.addShardsBuilder().setId(id).addAllMembers(List.of("a", "b", "c"));
    }
    return topology.build();
  }
}
