package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import dev.legate.cli.local.Polling;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Mixin;

/** A scenario on two sites that checks every result and reports named figures. */
public abstract class FederationBenchmark implements Runnable {
  @Mixin private final ServerOptions options = new ServerOptions();

  private final Map<String, Number> figures = new LinkedHashMap<>();
  private final List<String> summaryLines = new ArrayList<>();

  @Override
  public final void run() {
    options.confineClients();
    try (LegateServer server = new LegateServer(options)) {
      runScenario(server.cluster());
    } finally {
      figures.forEach((name, value) ->
          System.out.println(
              name
                  + ": "
                  + (value instanceof Double fraction ? "%.2f".formatted(fraction) : value)));
      summaryLines.forEach(System.out::println);
    }
  }

  /** Runs the scenario on a running cluster, and returns its figures by name. */
  public final Map<String, Number> measure(TestCluster cluster) {
    runScenario(cluster);
    return figures;
  }

  abstract void runScenario(TestCluster cluster);

  final void report(String name, Number value) {
    figures.put(name, value);
  }

  /** Prints {@code line} after all figures. */
  final void addSummary(String line) {
    summaryLines.add(line);
  }

  final void report(String name, Latencies latencies) {
    report(name + " p50 ms", latencies.getMillis(50));
    report(name + " p99 ms", latencies.getMillis(99));
    if (latencies.getFailureCount() > 0) {
      report(name + " failures", latencies.getFailureCount());
    }
  }

  final void report(String name, Phase phase) {
    phase
        .latenciesByName()
        .forEach((operation, latencies) -> report(name + ", " + operation, latencies));
  }

  /** Returns the share of the link's bandwidth that {@code byteCount} take in {@code time}. */
  static double computeLinkPercent(TestCluster cluster, long byteCount, Duration time) {
    double bitsPerSecond = byteCount * 8e9 / time.toNanos();
    return 100 * bitsPerSecond / cluster.local().getNetworkConditions().bitsPerSecond();
  }

  /** Replaces every node's JVM with a new one on the same processors. */
  final void restartNodes(TestCluster cluster) {
    cluster.sites().forEach(cluster::killSite);
    cluster.nodes().forEach(cluster::startNode);
    options.confineSites(cluster);
    cluster.nodes().forEach(cluster::awaitReady);
  }

  /** Starts the stopped nodes of {@code site} on that site's processors. */
  final void startNodes(TestCluster cluster, TestSite site) {
    site.nodes().forEach(cluster::startNode);
    options.confineSites(cluster);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    checkState(
        Polling.waitUntil(ClusterClient.TIMEOUT, condition),
        "Timed out waiting for %s",
        description);
  }
}
