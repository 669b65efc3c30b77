package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.admin.ForcedRecovery;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts of a site whose node c has been down for longer than the exclusion delay. */
class ExclusionTest {
  private static final long PROJECT_ID = 7;
  private static final int SHARD_COUNT = 2;
  private static final ClusterConfig CONFIG =
      TestSite.createConfig(
          Duration.ofSeconds(4), 64 << 10, Duration.ofSeconds(2), Duration.ofHours(1));

  @TempDir Path directory;
  private TestSite site;

  @BeforeEach
  void excludeNodeC() throws IOException {
    site = TestSite.create(directory, CONFIG, 1, "a", "b", "c");
    site.write("a", PROJECT_ID, "key", "old");
    site.stop("b");
    site.saveDisk("b");
    site.start("b");
    site.awaitReady("b");
    site.stop("c");
    waitUntilExcluding(SHARD_COUNT, "a", "b");
    site.write("a", PROJECT_ID, "key", "new");
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void secondNodeRestartsWithCurrentOldOrEmptyDisk() throws IOException {
    site.stop("a", "b");
    site.start("a", "b");
    assertNewValueAt("a", "b");

    site.stop("b");
    site.rollBackDisk("b");
    site.start("b");
    assertNewValueAt("a", "b");

    site.stop("a");
    site.wipeDisk("a");
    site.start("a");
    assertNewValueAt("a", "b");
  }

  @Test
  void returningNodeReplacesAnotherAsSoonAsItIsReady() throws IOException {
    site.start("c");
    site.awaitReady("c");
    site.stop("a");

    site.write("c", PROJECT_ID, "other", "value");
    waitUntilExcluding(SHARD_COUNT, "b", "c");
    site.stop("b");
    site.rollBackDisk("b");
    site.start("b");
    assertNewValueAt("b", "c");
  }

  @Test
  void excludedNodeFormsMajorityOnlyOnceOperatorDeclaresAnotherLost() throws IOException {
    site.stop("a", "b");
    site.start("b", "c");
    assertThatThrownBy(() -> site.read("b", PROJECT_ID, "key"))
        .hasMessageContaining("no working majority");

    site.stop("b", "c");
    for (String node : List.of("b", "c")) {
      try (NodeStore store = site.openStore(node)) {
        var _ = ForcedRecovery.skipLostNodes(site.getSettings(node), store, Set.of("a"));
      }
    }
    site.start("b", "c");
    assertNewValueAt("b", "c");
  }

  @Test
  void replacingExcludedNodeEndsExclusion() throws IOException {
    NodeAddress spare = site.configureSpareNode("d");
    site.start("d");
    site.getNode("a").administration().replaceNode("c", spare);

    waitUntilExcluding(0, "a", "b");
    TestSite.waitUntil(() -> site.getNode("d").listRemovedNodes().contains("c"));
    assertNewValueAt("a", "b", "d");
  }

  private void waitUntilExcluding(int shardCount, String... nodes) {
    for (String node : nodes) {
      TestSite.waitUntil(() ->
          site.getMeters(node).get("legate.cluster.shards.excluding").gauge().value()
              == shardCount);
    }
  }

  private void assertNewValueAt(String... nodes) {
    site.awaitReady(nodes);
    assertThat(nodes)
        .allSatisfy(node -> assertThat(site.read(node, PROJECT_ID, "key")).isEqualTo("new"));
  }
}
