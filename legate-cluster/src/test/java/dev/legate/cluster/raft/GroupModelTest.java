package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GroupModelTest {
  private static final int SEED_COUNT = Integer.getInteger("model.seeds", 1500);
  private static final int STEP_COUNT = 3000;

  @Test
  void losesNoWriteAndReadsNoOldValue() {
    runSchedules(ExclusionDefect.NONE);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "ELECT_NON_MEMBER_BY_MAJORITY", "COMMIT_AS_NON_MEMBER"})
  void findsViolationIfRuleIsMissing(ExclusionDefect defect) {
    assertThatThrownBy(() -> runSchedules(defect)).hasCauseInstanceOf(IllegalStateException.class);
  }

  private static void runSchedules(ExclusionDefect defect) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      GroupModel model = new GroupModel(seed, defect);
      try {
        for (int step = 0; step < STEP_COUNT; step++) {
          model.takeStep();
        }
      } catch (IllegalStateException e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
  }
}
