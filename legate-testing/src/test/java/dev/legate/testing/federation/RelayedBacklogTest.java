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

  /** The primary passes on packs that many records share, although it batches them differently. */
  @Test
  void backlogInSharedPacksReachesTheThirdSite() {
    TestUser user = cluster.createUser("asha");
    TrackedBranch branch =
        new TrackedBranch(user, cluster.createProjectWithMain(user), "bangalore/data");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    for (int index = 0; index < 80; index++) {
      branch
          .tryPush(cluster.sites().get(1), index % 10 == 0 ? 700_000 : 100_000)
          .requireAcknowledged();
    }

    cluster.healLink();
    cluster.awaitConvergence();

    cluster.sites().forEach(branch::verifyContent);
  }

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
