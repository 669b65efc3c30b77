package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The steps that give a site of one node a second history. */
final class Rollbacks {
  private Rollbacks() {}

  static void saveDisk(TestCluster cluster, TestSite site) {
    cluster.awaitConvergence();
    cluster.killSite(site);
    cluster.saveDisk(site.node(0));
    cluster.startSite(site);
  }

  static void rollBackDuringCut(TestCluster cluster, TestSite site) {
    cluster.cutLinkAndAwaitDetection();
    cluster.rollBackDisk(site.node(0));
    cluster.startSite(site);
  }

  static void healAndAwaitRecovery(TestCluster cluster, TestSite site) {
    cluster.healLink();
    awaitRecovery(cluster, site);
    for (TestSite observer : cluster.sites()) {
      waitUntil(
          "the links of " + observer.name(),
          () ->
              observer
                  .api(cluster.admin())
                  .get("/api/legate/v1/status")
                  .findValues("connected")
                  .stream()
                  .allMatch(JsonNode::asBoolean));
    }
  }

  static void awaitRecovery(TestCluster cluster, TestSite site) {
    // A stopped catalog does not show the new incarnation.
    waitUntil(
        "the recovery",
        () -> countLogLines(cluster, site, "has recovered, and accepts writes again") > 0);
    waitUntil("readiness", site.node(0)::isReady);
  }

  static long countStartedRecoveries(TestCluster cluster, TestSite site) {
    return countLogLines(cluster, site, "is recovering as incarnation");
  }

  private static long countLogLines(TestCluster cluster, TestSite site, String text) {
    Path log =
        cluster.local().getDirectory().nodeDirectory(site.node(0).name()).resolve("output.log");
    try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
      return lines.filter(line -> line.contains(text)).count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
