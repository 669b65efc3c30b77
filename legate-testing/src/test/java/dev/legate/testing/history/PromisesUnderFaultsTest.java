package dev.legate.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PromisesUnderFaultsTest {
  /** The runbook's procedures would double the duration, and have their own tests. */
  private static final Set<Fault.Kind> FAULT_KINDS =
      EnumSet.complementOf(
          EnumSet.of(
              Fault.Kind.BREAK_ONE_LINK,
              Fault.Kind.CHANGE_SUBSCRIPTION,
              Fault.Kind.ADD_AND_REMOVE_NODE,
              Fault.Kind.REPLACE_NODE,
              Fault.Kind.FAIL_OVER,
              Fault.Kind.LOSE_PRIMARY,
              Fault.Kind.LOSE_REPLICA,
              Fault.Kind.SWITCH_OVER,
              Fault.Kind.RESTORE_SITE));

  @Test
  void keepsEveryPromiseThroughFaultsThatNeedNoOperator() throws IOException {
    try (TestCluster cluster = HistoryRun.configureCluster().start()) {
      Path directory = cluster.local().getDirectory().root();
      HistoryRun.Settings settings =
          new HistoryRun.Settings(
              Duration.ZERO,
              /* projectCount= */ 6,
              /* clientCount= */ 12,
              /* pushClientCount= */ 0,
              Duration.ofMillis(500),
              FAULT_KINDS,
              /* seed= */ 1,
              Optional.empty(),
              /* hasShortRetention= */ false);

      Report report = HistoryRun.execute(cluster, settings, directory);

      assertThat(report.violations())
          .withFailMessage("%s%nThe history and the logs are in %s", report.format(), directory)
          .isEmpty();
      assertThat(report.history().faults()).map(Fault::kind).containsAll(FAULT_KINDS);
    }
  }
}
