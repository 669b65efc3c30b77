package dev.legate.testing.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class FailoverHistoryTest {
  private static final Set<Fault.Kind> FAULT_KINDS = EnumSet.of(Fault.Kind.FAIL_OVER);

  /** An open bug that only some runs show, so {@code ExpectedFailure} cannot mark it. */
  private static final Pattern OPEN_BUG =
      Pattern.compile(
          "A pinned lease moved without an accepted request.*"
              + "scope=refs/heads/author-\\w+/plain-\\*, owner=frankfurt, pinnedTo=bangalore",
          Pattern.DOTALL);

  @Test
  void keepsEveryPromiseThroughTwoPromotionsAndRejoins() throws IOException {
    try (TestCluster cluster = HistoryRun.configureCluster().nodesPerSite(1).start()) {
      Path directory = cluster.local().getDirectory().root();
      HistoryRun.Settings settings =
          new HistoryRun.Settings(
              Duration.ZERO,
              /* projectCount= */ 3,
              /* clientCount= */ 12,
              /* pushClientCount= */ 0,
              Duration.ofMillis(500),
              FAULT_KINDS,
              /* seed= */ 1,
              Optional.empty(),
              /* hasShortRetention= */ false);

      Report report = HistoryRun.execute(cluster, settings, directory);

      List<Violation> known =
          report.violations().stream()
              .filter(violation -> OPEN_BUG.matcher(violation.toString()).find())
              .toList();
      assertThat(report.violations().stream().filter(violation -> !known.contains(violation)))
          .withFailMessage("%s%nThe history and the logs are in %s", report.format(), directory)
          .isEmpty();
      assertThat(report.history().faults()).map(Fault::kind).containsAll(FAULT_KINDS);
      assumeTrue(
          known.isEmpty(), "Expected failure, see journal/bugs/prefix-leaves-personal-pin.md");
    }
  }
}
