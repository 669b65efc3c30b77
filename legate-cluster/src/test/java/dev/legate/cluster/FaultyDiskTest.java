package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sites in which a connected node has a disk fault. */
class FaultyDiskTest {
  private static final long PROJECT_ID = 7;

  @TempDir Path directory;

  @Test
  void stalledFollowerNeedsNoSnapshotAfterWritesBeyondLogRetention() throws IOException {
    ClusterConfig config =
        TestSite.createConfig(ClusterConfig.defaults().requestTimeout(), 64 << 10);
    try (TestSite site = TestSite.create(directory, config, 1, "a", "b", "c")) {
      site.write("a", PROJECT_ID, "key", "old");
      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("old");
      site.stop("c");
      // Until this directory is deleted, c cannot open its log.
      Path unreadableFile = site.getDataDirectory("c").resolve("raft/shard-1/lost-members");
      Files.createDirectory(unreadableFile);
      site.start("c");
      TestSite.waitUntil(
          () -> site.getNode("a").isConnected("c") && site.getNode("b").isConnected("c"));

      // Logs are compacted once a second, and the second pass would purge entries that c lacks.
      await()
          .atMost(TestSite.TIMEOUT)
          .during(Duration.ofSeconds(4))
          .untilAsserted(() -> site.write("a", PROJECT_ID, "filler", "x".repeat(70_000)));
      site.write("a", PROJECT_ID, "key", "new");
      Files.delete(unreadableFile);
      TestSite.waitUntil(() -> site.getNode("c").isLocal(PROJECT_ID));

      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("new");
      assertThat(site.getMeters("c").counter("legate.cluster.snapshots.installed").count())
          .isZero();
    }
  }

  @Test
  void nodeWithFullDiskTakesRequestsOnlyIfNoOtherHolderHasSpace() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.write("a", PROJECT_ID, "key", "value");
      site.stop("b", "c");
      site.simulateFullDisk("b");
      site.simulateFullDisk("c");
      site.start("b", "c");
      site.awaitReady("a", "b", "c");
      ClusterNode node = site.getNode("c");

      TestSite.waitUntil(() -> !node.confirmLocal(PROJECT_ID) && node.isLocal(PROJECT_ID));

      site.stop("a");
      TestSite.waitUntil(() -> node.confirmLocal(PROJECT_ID));
    }
  }
}
