package dev.legate.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OrphanHistoryTest {
  @Test
  void keepsEveryWriteOfAKilledAndOfAPartitionedPrimary() throws IOException {
    try (TestCluster cluster = HistoryRun.configureCluster().nodesPerSite(1).start()) {
      Path directory = cluster.local().getDirectory().root();
      HistoryRun.Settings settings =
          new HistoryRun.Settings(
              Duration.ZERO,
              /* projectCount= */ 2,
              /* clientCount= */ 12,
              /* pushClientCount= */ 4,
              Duration.ofMillis(500),
              EnumSet.of(Fault.Kind.LOSE_PRIMARY),
              /* seed= */ 1,
              Optional.empty(),
              /* hasShortRetention= */ false);

      Report report = HistoryRun.execute(cluster, settings, directory);

      assertThat(report.violations())
          .withFailMessage("%s%nThe history and the logs are in %s", report.format(), directory)
          .isEmpty();
      History history = report.history();
      assertThat(history.selectAcknowledged(Action.Push.class)).anyMatch(history::isInFork);
    }
  }
}
