package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.proto.Exclusion.Phase;
import dev.legate.cluster.raft.GroupSearch.Bounds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GroupSearchTest {
  private static final int MIN_STATE_COUNT = 10_000;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void threeMembersHaveNoLostWriteStaleReadOrDeadlock(Phase phase) {
    assertThat(
            GroupSearch.searchStates(
                phase, /* hasSpareMember= */ false, readBounds(1, 2, 1), ExclusionDefect.NONE))
        .isGreaterThan(MIN_STATE_COUNT);
  }

  @Test
  void replacementHasNoLostWriteStaleReadOrDeadlock() {
    assertThat(
            GroupSearch.searchStates(
                Phase.CONFIRMED,
                /* hasSpareMember= */ true,
                readBounds(1, 1, 1),
                ExclusionDefect.NONE))
        .isGreaterThan(MIN_STATE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "SKIP_BEFORE_CONFIRMATION, INCLUDED, false, 1, 2, 1",
    "SKIP_AFTER_REVOCATION, REVOKED, false, 1, 2, 1",
    "SEND_ENTRIES_TO_EXCLUDED, CONFIRMED, false, 1, 2, 1",
    "ELECT_EXCLUDED, CONFIRMED, false, 1, 2, 1",
    "ELECT_NON_MEMBER_BY_MAJORITY, INCLUDED, true, 1, 1, 1",
    "COMMIT_AS_NON_MEMBER, INCLUDED, true, 2, 1, 0"
  })
  void findsViolationIfRuleIsMissing(
      ExclusionDefect defect,
      Phase phase,
      boolean hasSpareMember,
      int electionCount,
      int restartCount,
      int entryCount) {
    Bounds bounds = new Bounds(electionCount, restartCount, entryCount);

    assertThatThrownBy(() -> GroupSearch.searchStates(phase, hasSpareMember, bounds, defect))
        .hasMessageFindingMatch("^A (write is lost|read is stale)");
  }

  private static Bounds readBounds(int electionCount, int restartCount, int entryCount) {
    return new Bounds(
        Integer.getInteger("model.elections", electionCount),
        Integer.getInteger("model.restarts", restartCount),
        Integer.getInteger("model.entries", entryCount));
  }
}
