package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.admin.ForcedRecoveryService;
import dev.legate.cluster.proto.LostNodes;
import dev.legate.cluster.shard.NodeContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes fail within {@code exclusionDelay}. */
class SecondFailureTest {
  private static final long PROJECT_ID = 7;
  private static final int SHARD_COUNT = 2;
  private static final ClusterConfig CONFIG =
      TestSite.createConfig(
          Duration.ofSeconds(4), 64 << 10, Duration.ofHours(1), Duration.ofHours(2));

  @TempDir Path directory;
  private TestSite site;

  @BeforeEach
  void startSite() throws IOException {
    site = TestSite.create(directory, CONFIG, 1, "a", "b", "c");
    site.write("a", PROJECT_ID, "key", "value");
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void secondNodeRestartsWithoutTheOneThatRefusesConnections() throws IOException {
    excludeNodeC();

    site.stop("b");
    site.start("b");

    assertValueAt("a", "b");
  }

  @Test
  void oneCallEndsTheWaitOfARestartedSite() throws IOException {
    site.stop("a", "b", "c");
    site.start("a", "b");
    assertThatThrownBy(() -> site.read("a", PROJECT_ID, "key"))
        .hasMessageContaining("a is in recovery");
    assertThatThrownBy(() -> forceRecovery("a", "b")).hasMessageContaining("b is running");

    forceRecovery("a", "c");

    assertValueAt("a", "b");
  }

  @Test
  void runningSurvivorTakesTheExcludedNodeBack() throws IOException {
    excludeNodeC();
    site.write("a", PROJECT_ID, "key", "value");
    site.stop("a");
    site.start("c");
    assertThatThrownBy(() -> site.read("b", PROJECT_ID, "key"))
        .hasMessageContaining("b cannot reach a");

    forceRecovery("b", "a");

    assertValueAt("b", "c");
    assertThat(site.getSettings("b").dataDirectory().resolve("raft/shard-0"))
        .as("a later restart must not skip the lost node")
        .isDirectoryNotContaining("glob:**/lost-members");
  }

  private void excludeNodeC() {
    site.stop("c");
    for (String node : new String[] {"a", "b"}) {
      TestSite.waitUntil(() ->
          site.getMeters(node).get("legate.cluster.shards.excluding").gauge().value()
              == SHARD_COUNT);
    }
  }

  private void forceRecovery(String node, String lostNode) {
    site.getNode(node)
        .getChannel(node, NodeContext.CONTROL_CHANNEL)
        .call(
            ForcedRecoveryService.RECOVER_SITE,
            LostNodes.newBuilder().addNames(lostNode).build(),
            TestSite.TIMEOUT);
  }

  private void assertValueAt(String... nodes) {
    site.awaitReady(nodes);
    assertThat(nodes)
        .allSatisfy(node -> assertThat(site.read(node, PROJECT_ID, "key")).isEqualTo("value"));
  }
}
