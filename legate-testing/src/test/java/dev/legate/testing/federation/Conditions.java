package dev.legate.testing.federation;

import static org.awaitility.Awaitility.await;

import dev.legate.cli.CommandException;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.util.concurrent.Callable;

/** Waits and measurements that the federation tests share. */
final class Conditions {
  static final String STATUS_PATH = "/api/legate/v1/status";

  private Conditions() {}

  static void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .atMost(ClusterClient.TIMEOUT)
        .ignoreExceptionsInstanceOf(CommandException.class)
        .until(condition);
  }

  /** Returns the sum of a Prometheus metric over its labels and the nodes of {@code site}. */
  static double sumMetric(ClusterClient cluster, TestSite site, String name) {
    return site.nodes().stream().mapToDouble(node -> sumMetric(cluster, node, name)).sum();
  }

  static double sumMetric(ClusterClient cluster, TestNode node, String name) {
    return node.api(cluster.admin())
        .send("GET", "/metrics", null)
        .requireSuccess()
        .body()
        .lines()
        .filter(line -> line.startsWith(name + "{") || line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
