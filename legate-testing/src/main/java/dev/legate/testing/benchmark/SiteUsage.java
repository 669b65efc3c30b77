package dev.legate.testing.benchmark;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Streams;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;

/** What the nodes of a site have used since this object's creation, according to their metrics. */
public final class SiteUsage {
  private static final String CPU_NANOS = "process_cpu_time_ns_total";

  private final TestSite site;
  private final TestUser admin;
  private final List<Map<String, Double>> initialMetrics;

  public SiteUsage(TestSite site, TestUser admin) {
    this.site = site;
    this.admin = admin;
    initialMetrics = scrapeNodes();
  }

  public String formatSummary(long operationCount) {
    List<Map<String, Double>> metrics = scrapeNodes();
    return "%s: %.2f ms of CPU each, %.1f commands an entry, %.0f leader changes, %% busy: %s"
        .formatted(
            site.name(),
            sumIncreases(metrics, CPU_NANOS) / 1e6 / operationCount,
            sumIncreases(metrics, "legate_cluster_batch_commands_sum")
                / sumIncreases(metrics, "legate_cluster_batch_commands_count"),
            sumIncreases(metrics, "legate_cluster_leadership_changes_total"),
            Streams.zip(initialMetrics.stream(), metrics.stream(), SiteUsage::formatUtilization)
                .collect(joining(" ")));
  }

  private static String formatUtilization(Map<String, Double> before, Map<String, Double> after) {
    double processorSeconds =
        computeIncrease(before, after, "process_uptime_seconds")
            * after.getOrDefault("system_cpu_count", 0.0);
    return "%.0f"
        .formatted(100 * computeIncrease(before, after, CPU_NANOS) / 1e9 / processorSeconds);
  }

  /** Returns 0 for a node that has stopped or restarted. */
  private static double computeIncrease(
      Map<String, Double> before, Map<String, Double> after, String name) {
    return Math.max(0, after.getOrDefault(name, 0.0) - before.getOrDefault(name, 0.0));
  }

  private double sumIncreases(List<Map<String, Double>> metrics, String name) {
    return Streams.zip(
            initialMetrics.stream(),
            metrics.stream(),
            (before, after) -> computeIncrease(before, after, name))
        .mapToDouble(Double::doubleValue)
        .sum();
  }

  private List<Map<String, Double>> scrapeNodes() {
    return Parallel.map(site.nodes().size(), index -> scrapeNode(site.node(index)));
  }

  /** Returns no metrics for a node that is down. */
  private Map<String, Double> scrapeNode(TestNode node) {
    if (!node.anonymousApi().isAvailable("/healthz")) {
      return Map.of();
    }
    return node.api(admin)
        .send("GET", "/metrics", null)
        .body()
        .lines()
        .filter(line -> line.matches("\\w+ [-0-9.E]+"))
        .map(line -> line.split(" ", 2))
        .collect(toMap(fields -> fields[0], fields -> Double.valueOf(fields[1])));
  }
}
