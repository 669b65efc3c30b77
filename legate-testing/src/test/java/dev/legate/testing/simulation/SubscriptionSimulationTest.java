package dev.legate.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SubscriptionSimulationTest {
  @Test
  void keepsPromisesWhileSitesJoinAndLeave() {
    assertThat(LongStream.range(0, 160).parallel().mapToInt(Simulation::runWithSubscriptions).sum())
        .isGreaterThan(160);
  }
}
