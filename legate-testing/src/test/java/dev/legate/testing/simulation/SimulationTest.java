package dev.legate.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void keepsPromisesInRandomSchedules() {
    int writeCount = LongStream.range(0, 300).parallel().mapToInt(Simulation::run).sum();

    assertThat(writeCount).isGreaterThan(10_000);
  }

  @Test
  void keepsPromisesWhileSettingsChangeAroundADelegation() {
    assertThat(
            LongStream.range(0, 200).parallel().mapToInt(Simulation::runWithSettingsChanges).sum())
        .isGreaterThan(5_000);
  }

  @Test
  void keepsPromisesThroughPromotionsAndRejoins() {
    assertThat(LongStream.range(0, 200).parallel().mapToInt(Simulation::runWithFailovers).sum())
        .isGreaterThan(5_000);
  }

  @Test
  void promotionEndsBesideASiteThatWasDetachedDuringItsRejoin() {
    assertThat(Simulation.runWithFailovers(566)).isPositive();
  }

  @Test
  void keepsPromisesInAllShortSchedulesOfFailovers() {
    assertThat(ModelSearch.searchFailovers(2, 3)).isGreaterThan(1000);
    assertThat(ModelSearch.searchFailovers(3, 2)).isGreaterThan(1000);
  }

  @Test
  void appliesEachPushAtMostOnceWhateverCopiesArrive() {
    assertThat(LongStream.range(0, 200).parallel().mapToInt(RepeatSimulation::run).sum())
        .isGreaterThan(5_000);
  }

  @Test
  void repeatsWholeTraceForSameSeed() {
    LongStream.range(0, 16)
        .parallel()
        .forEach(
            seed -> assertThat(Simulation.hashTraces(seed)).isEqualTo(Simulation.hashTraces(seed)));
  }

  @Test
  void keepsPromisesInAllShortSchedulesOfTwoSites() {
    assertThat(ModelSearch.search(2, 3)).isGreaterThan(1000);
  }

  @Test
  void keepsPromisesInAllShortSchedulesAroundAMerge() {
    assertThat(ModelSearch.searchWithReview(2, 3)).isGreaterThan(1000);
  }

  @Test
  void keepsPromisesInAllShortSchedulesOfThreeSites() {
    assertThat(ModelSearch.search(3, 2)).isGreaterThan(1000);
  }

  @Test
  void keepsPromisesWithProvisionalBranches() {
    assertThat(
            LongStream.range(0, 200)
                .parallel()
                .mapToInt(Simulation::runWithProvisionalBranches)
                .sum())
        .isGreaterThan(500);
  }

  @Test
  void keepsPromisesInAllShortSchedulesOfClaims() {
    assertThat(ModelSearch.searchWithProvisionalBranches(2, 2)).isGreaterThan(1000);
    assertThat(ModelSearch.searchWithProvisionalBranches(3, 2)).isGreaterThan(1000);
  }
}
