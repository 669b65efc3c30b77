package dev.legate.testing.federation;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RelayedBacklogTest {
  private static final int PACK_BYTES = 16 << 20;

  /** At this test's bandwidth, a healthy stream can report no progress for five seconds. */
  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder()
          .sites("frankfurt", "bangalore", "austin")
          .nodesPerSite(1)
          .config("federation.progressTimeout", "12s")
          .start();

  @Test
  void relayedPushOutlastsTheProgressTimeoutWhileTheBacklogBeforeItAdvances() {
    TestSite bangalore = cluster.sites().get(1);
    TestUser user = cluster.createUser("asha");
    TrackedBranch base =
        new TrackedBranch(user, cluster.createProjectWithMain(user), "bangalore/data");
    cluster.awaitConvergence();
    // Each hop needs sixteen seconds.
    cluster.setBandwidth(PACK_BYTES / 2);
    base.tryPush(bangalore, PACK_BYTES).requireAcknowledged();
    TrackedBranch branch = base.fork("austin/data");

    branch.push(bangalore);

    branch.verifyContent(cluster.sites().get(2));
  }
}
