package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RaftSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("legate.raftSeedCount", 300);
  private static final int STEP_COUNT = 6000;

  @Test
  void keepsRaftsGuaranteesUnderFaultsAndConvergesAfterThem() {
    long changeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RaftSimulation simulation = runFaults(seed, RaftSimulation.Defect.NONE);

      assertThat(simulation.healAndConverge(10 * STEP_COUNT))
          .as("seed %d: %s", seed, simulation)
          .isTrue();
      changeCount +=
          simulation.listCommitted().stream()
              .filter(entry -> entry.getMembership().getOldMembersCount() > 0)
              .count();
    }

    assertThat(changeCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void findsPlantedDefect(RaftSimulation.Defect defect) {
    assertThatThrownBy(() -> IntStream.range(0, 5000).forEach(seed -> runFaults(seed, defect)))
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @CanIgnoreReturnValue
  private static RaftSimulation runFaults(int seed, RaftSimulation.Defect defect) {
    RaftSimulation simulation = new RaftSimulation(seed, defect);
    try {
      for (int step = 0; step < STEP_COUNT; step++) {
        simulation.takeFaultyStep();
      }
    } catch (RuntimeException e) {
      throw new AssertionError("seed %d: %s".formatted(seed, simulation), e);
    }
    return simulation;
  }
}
