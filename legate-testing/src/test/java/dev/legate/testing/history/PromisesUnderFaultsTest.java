package dev.legate.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PromisesUnderFaultsTest {
  @Test
  void keepsEveryPromiseThroughEveryKindOfFault() throws IOException {
    try (TestCluster cluster = HistoryRun.configureCluster().start()) {
      Path directory = cluster.local().getDirectory().root();
      HistoryRun.Settings settings =
          new HistoryRun.Settings(
              Duration.ZERO, /* clientCount= */ 12, Duration.ofMillis(500), /* seed= */ 1);

      Report report = HistoryRun.execute(cluster, settings, directory);

      assertThat(report.violations())
          .withFailMessage("%s%nThe history and the logs are in %s", report.format(), directory)
          .isEmpty();
      assertThat(report.history().faults()).map(Fault::kind).contains(Fault.Kind.values());
    }
  }
}
