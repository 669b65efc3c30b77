package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With four nodes a site, one node proxies a project to a holder, which relays it again. */
class ProxiedRelayTest {
  private static final int NODE_COUNT = 4;

  @Test
  void chunkedPushPassesEveryNode(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(NODE_COUNT).start()) {
      TestSite site = cluster.replica();
      cluster
          .primary()
          .runCli(cluster.admin(), "site", "unsubscribe", site.name(), "*")
          .requireSuccess();
      ReviewFixture fixture = new ReviewFixture(cluster, directory);

      for (int index = 0; index < NODE_COUNT; index++) {
        // Git sends a request above 1 MiB without a length.
        byte[] content = new byte[2 << 20];
        new SplittableRandom(index).nextBytes(content);
        String commitId = fixture.git.commitFile("data.bin", content, "Replace the data");

        fixture.git.run(
            "push", site.node(index).remoteUrl(fixture.asha, fixture.project), "HEAD:main");

        assertThat(fixture.git.listRemoteRefs("origin")).containsEntry("refs/heads/main", commitId);
      }
    }
  }
}
