package dev.legate.cluster.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.DiskReport;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.proto.ShardPositions.Position;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.witness.DiskStatus.State;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The nodes a, b and c are the members of the metadata shard, and d only follows it. */
class DiskCheckTest {
  private static final ShardPositions NONE = ShardPositions.getDefaultInstance();
  private static final ShardPositions OLD = createPositions(1, 7);
  private static final ShardPositions WITNESSED = createPositions(1, 10);
  private static final ShardPositions AFTER_ELECTION = createPositions(2, 11);
  private static final DiskReport RUNNING = DiskReport.newBuilder().setConfirmed(true).build();
  private static final DiskReport ROLLED_BACK =
      DiskReport.newBuilder().setStartPositions(OLD).build();
  private static final DiskReport RESTARTED =
      DiskReport.newBuilder().setStartPositions(WITNESSED).build();

  @Test
  void runningMemberCountsOnlyIfTheMembersHadTheWitnessedEntry() {
    var reports = Map.of("a", ROLLED_BACK, "b", ROLLED_BACK, "c", RUNNING);
    var witnessed = Map.of("a", WITNESSED, "b", WITNESSED, "c", AFTER_ELECTION);

    assertThat(createCheck(reports, NONE).compare(witnessed).state()).isEqualTo(State.CHECKING);
    assertThat(createCheck(reports, OLD).compare(witnessed).state()).isEqualTo(State.OUTDATED);
    assertThat(createCheck(reports, WITNESSED).compare(witnessed)).isEqualTo(DiskStatus.CURRENT);
  }

  @Test
  void runningMajorityRepairsAnOldDiskUnlessItLackedTheEntry() {
    var reports = Map.of("a", ROLLED_BACK, "b", RUNNING, "c", RUNNING);
    var witnessed = Map.of("a", WITNESSED);

    assertThat(createCheck(reports, NONE).compare(witnessed)).isEqualTo(DiskStatus.CURRENT);
    assertThat(createCheck(reports, OLD).compare(witnessed).state()).isEqualTo(State.OUTDATED);
  }

  @Test
  void runningFollowerHidesNoRollback() {
    var reports = Map.of("a", ROLLED_BACK, "b", ROLLED_BACK, "c", ROLLED_BACK, "d", RUNNING);

    assertThat(createCheck(reports, OLD).compare(Map.of("b", WITNESSED)).state())
        .isEqualTo(State.OUTDATED);
  }

  @Test
  void entriesThatOthersWitnessedAfterTheStartProveNoRollback() {
    var withoutFollower = Map.of("a", RESTARTED, "b", RESTARTED, "c", RESTARTED);
    var withoutPeer = Map.of("a", RESTARTED, "c", RUNNING);

    assertThat(
            createCheck(withoutFollower, WITNESSED)
                .compare(Map.of("a", WITNESSED, "d", AFTER_ELECTION)))
        .isEqualTo(DiskStatus.CURRENT);
    assertThat(
            createCheck(withoutPeer, WITNESSED)
                .compare(Map.of("a", WITNESSED, "b", AFTER_ELECTION, "c", AFTER_ELECTION)))
        .isEqualTo(DiskStatus.CURRENT);
  }

  @Test
  void silentMemberLeavesTheDisksUnconfirmed() {
    var reports = Map.of("a", RESTARTED, "b", RESTARTED, "d", RUNNING);

    assertThat(createCheck(reports, WITNESSED).compare(Map.of("c", AFTER_ELECTION)).state())
        .isEqualTo(State.UNCONFIRMED);
  }

  @Test
  void onlyARunningMajorityNeedsNoWitness() {
    assertThat(isConfirmed(Map.of("a", RESTARTED, "b", RUNNING, "c", RUNNING))).isTrue();
    assertThat(isConfirmed(Map.of("a", RESTARTED, "c", RUNNING))).isFalse();
    assertThat(isConfirmed(Map.of("a", RESTARTED, "b", RESTARTED, "c", RUNNING))).isFalse();
    assertThat(isConfirmed(Map.of("a", RESTARTED, "d", RUNNING))).isFalse();
  }

  private static boolean isConfirmed(Map<String, DiskReport> reports) {
    return createCheck(reports, NONE).isConfirmedByOtherNodes();
  }

  private static DiskCheck createCheck(Map<String, DiskReport> reports, ShardPositions floors) {
    Topology.Builder topology =
        Topology.newBuilder()
            .addShards(ShardPlacement.newBuilder().addAllMembers(List.of("a", "b", "c")));
    for (String node : List.of("a", "b", "c", "d")) {
      topology.addNodes(TopologyNode.newBuilder().setName(node));
    }
    return new DiskCheck("a", topology.build(), reports, floors);
  }

  private static ShardPositions createPositions(long term, long index) {
    return ShardPositions.newBuilder()
        .putShards(0, Position.newBuilder().setTerm(term).setIndex(index).build())
        .build();
  }
}
