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
            sumIncreases(metrics, "process_cpu_time_ns_total") / 1e6 / operationCount,
            sumIncreases(metrics, "legate_cluster_batch_commands_sum")
                / sumIncreases(metrics, "legate_cluster_batch_commands_count"),
            sumIncreases(metrics, "legate_cluster_leadership_changes_total"),
            // This gauge is the machine's average since the previous scrape.
            metrics.stream()
                .map(node -> "%.0f".formatted(100 * node.getOrDefault("system_cpu_usage", 0.0)))
                .collect(joining(" ")));
  }

  private double sumIncreases(List<Map<String, Double>> metrics, String name) {
    return Streams.zip(
            initialMetrics.stream(),
            metrics.stream(),
            (before, after) -> after.getOrDefault(name, 0.0) - before.getOrDefault(name, 0.0))
        .mapToDouble(increase -> Math.max(0, increase))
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
