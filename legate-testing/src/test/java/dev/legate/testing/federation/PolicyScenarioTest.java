package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.legate.federation.FederationConfig;
import dev.legate.server.config.Units;
import dev.legate.testing.benchmark.federation.BacklogBenchmark;
import dev.legate.testing.benchmark.federation.FederationBenchmark;
import dev.legate.testing.benchmark.federation.HandoffBenchmark;
import dev.legate.testing.benchmark.federation.NewBranchBenchmark;
import dev.legate.testing.benchmark.federation.NumberBenchmark;
import dev.legate.testing.benchmark.federation.SharedBranchBenchmark;
import dev.legate.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Runs each federation benchmark at a small size, for its checks and its counts. */
class PolicyScenarioTest {
  @Test
  void adaptiveReserveCoversACutAndOverflowCoversABurst() {
    assertThat(
            runScenario(
                new NumberBenchmark(),
                "--hourly-reviews=5",
                "--cut-reviews=40",
                "--burst-reviews=30"))
        .containsEntry("busy project, overflow numbers", 0L)
        .containsEntry("new project, overflow numbers", 10L)
        .containsEntry("new project, first number at the primary", 21);
  }

  @Test
  void projectThatOneSiteWorksOnAcceptsAnyNameThereDuringACut() {
    Map<String, Number> figures = runScenario(new NewBranchBenchmark(), "--projects=1");

    assertThat(
            Maps.filterKeys(figures, name -> !name.startsWith("shared") || name.contains("USER"))
                .values())
        .hasSize(10)
        .containsOnly(100.0);
  }

  @Test
  void sharedBranchKeepsEveryPushAndDoesNotThrash() {
    assertThat(
            runScenario(
                new SharedBranchBenchmark(),
                "--branches=1",
                "--pushes=10",
                "--think-time=0ms",
                "--race-duration=2s"))
        .containsEntry("alternating % forwarded", 50.0);
  }

  @Test
  void cutDuringHandoffsLeavesABoundedNumberOfScopesWithoutAWriter() {
    Map<String, Number> figures =
        runScenario(
            new HandoffBenchmark(), "--branches=60", "--rate=25", "--rounds=1", "--duration=500ms");

    assertThat(figures.get("scopes without a writer").intValue())
        .isLessThanOrEqualTo(FederationConfig.defaults().leases().maxUnacknowledgedHandoffs());
  }

  @Test
  void backlogDrainsInBothDirectionsUnderLoad() {
    Map<String, Number> figures =
        runScenario(
            new BacklogBenchmark(),
            "--projects=3",
            "--updates=150",
            "--megabytes=30",
            "--rate=2",
            "--duration=500ms");

    assertThat(figures.get("backlog records").intValue()).isGreaterThanOrEqualTo(150);
  }

  private static Map<String, Number> runScenario(
      FederationBenchmark benchmark, String... arguments) {
    new CommandLine(benchmark)
        .registerConverter(Duration.class, Units::parseDuration)
        .parseArgs(arguments);
    Map<String, Number> figures = benchmark.measure(TestCluster.shared());
    assertThat(figures.keySet()).noneMatch(name -> name.endsWith("failures"));
    return figures;
  }
}
