package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.Generations;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.storage.LogPosition;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryGuardTest {
  private final RecoveryGuard guard = new RecoveryGuard("b", Set.of(), 10);

  @Test
  void permitsNothingUntilEveryOtherMemberHasAnswered() {
    assertThat(compareLogs(createStatus("b", 1, 10), createStatus("c", 1, 10).setRecovered(true)))
        .isFalse();

    assertThat(guard.findTermFloor()).isEmpty();
    assertThat(guard.permitsVote(9, new LogPosition(8, 100))).isFalse();
    assertThat(guard.getWaitReason()).isEqualTo("waiting to compare logs with a");
  }

  @Test
  void votesOnlyInNewTermForCandidateWithLongestKnownLog() {
    assertThat(
            compareLogs(
                createStatus("a", 3, 50), createStatus("b", 1, 10), createStatus("c", 3, 20)))
        .isTrue();

    assertThat(guard.permitsVote(4, new LogPosition(3, 20))).isFalse();
    assertThat(guard.permitsVote(3, new LogPosition(3, 50))).isFalse();
    assertThat(guard.permitsVote(4, new LogPosition(3, 50))).isTrue();
    assertThat(guard.checkRecovered(new LogPosition(3, 49))).isFalse();
    assertThat(guard.checkRecovered(new LogPosition(3, 50))).isTrue();
  }

  @Test
  void learnsHighestIndexThatAnyMemberAppliedBeforeItsStart() {
    compareLogs(
        createStatus("a", 3, 50).setInheritedIndex(40).setAppliedIndex(50),
        createStatus("b", 1, 10).setInheritedIndex(10),
        createStatus("c", 3, 50).setInheritedIndex(39));

    assertThat(guard.getInheritedIndex()).isEqualTo(40);
  }

  @Test
  void stopsWaitingForEntryThatNoMemberStillHas() {
    compareLogs(createStatus("a", 3, 51), createStatus("b", 3, 50), createStatus("c", 3, 50));
    assertThat(guard.checkRecovered(new LogPosition(3, 50))).isFalse();

    compareLogs(createStatus("a", 3, 50), createStatus("b", 3, 50), createStatus("c", 3, 50));
    assertThat(guard.checkRecovered(new LogPosition(3, 50))).isTrue();
  }

  @Test
  void skipsSilentMemberOnlyIfNewestLogConfirmsItsExclusion() {
    Exclusion.Builder exclusion =
        Exclusion.newBuilder().setMember("c").setPhase(Exclusion.Phase.CONFIRMED);
    MemberStatus.Builder own = createStatus("b", 1, 10).setExclusion(exclusion);

    for (Exclusion.Phase phase : EnumSet.range(Exclusion.Phase.INCLUDED, Exclusion.Phase.REVOKED)) {
      assertThat(compareLogs(own, createStatus("a", 1, 20).setExclusion(exclusion.setPhase(phase))))
          .as("%s", phase)
          .isEqualTo(phase == Exclusion.Phase.CONFIRMED);
    }
  }

  @Test
  void waitsForMemberThatOnlyNewerLogNames() {
    MemberStatus.Builder newer = createStatus("c", 2, 30).setMembers(0, "d");

    assertThat(compareLogs(createStatus("a", 1, 10), createStatus("b", 1, 10), newer)).isFalse();
    assertThat(guard.getWaitReason()).endsWith("with d");
  }

  @Test
  void waitsOnlyIfMajorityOfDisksAreOldCopies() {
    MemberStatus.Builder witness =
        createStatus("c", 1, 10)
            .setGenerations(Generations.newBuilder().putWitnessed("a", 5).putWitnessed("b", 5));

    assertThat(compareLogs(createStatus("a", 1, 10), createStatus("b", 1, 10), witness)).isFalse();
    assertThat(guard.getWaitReason()).endsWith("the disk is an old copy on a, b");

    MemberStatus.Builder current =
        createStatus("a", 1, 10).setGenerations(Generations.newBuilder().setOwn(5));
    assertThat(compareLogs(current, createStatus("b", 1, 10), witness)).isTrue();
  }

  @Test
  void formerMemberExposesOldDisksThatStillNameIt() {
    MemberStatus.Builder formerMember =
        MemberStatus.newBuilder()
            .setNode("c")
            .setGenerations(Generations.newBuilder().putWitnessed("a", 5).putWitnessed("b", 5));

    assertThat(compareLogs(createStatus("a", 1, 10), createStatus("b", 1, 10), formerMember))
        .isFalse();
  }

  @Test
  void recoveringMemberDoesNotConfirmLeaderForReads() {
    MemberStatus leader = createStatus("a", 1, 10).setLeading(true).setTermKnown(true).build();
    MemberStatus.Builder follower = createStatus("b", 1, 10);

    assertThat(Quorums.findConfirmedLeader(Map.of("a", leader, "b", follower.build()))).isEmpty();
    assertThat(
            Quorums.findConfirmedLeader(
                Map.of("a", leader, "b", follower.setTermKnown(true).build())))
        .contains(leader);
    assertThat(Quorums.findConfirmedLeader(Map.of("a", leader, "b", follower.setTerm(2).build())))
        .isEmpty();
  }

  private boolean compareLogs(MemberStatus.Builder... statuses) {
    return guard.compareLogs(
        Stream.of(statuses)
            .collect(Collectors.toMap(MemberStatus.Builder::getNode, MemberStatus.Builder::build)),
        /* maySkipExcluded= */ true);
  }

  private static MemberStatus.Builder createStatus(String node, long term, long lastIndex) {
    return MemberStatus.newBuilder()
        .setNode(node)
        .setHasHistory(true)
        .setTerm(term)
        .setLastTerm(term)
        .setLastIndex(lastIndex)
        .addAllMembers(List.of("a", "b", "c"));
  }
}
