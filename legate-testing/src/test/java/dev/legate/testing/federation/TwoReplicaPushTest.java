package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TwoReplicaPushTest {
  private static final int PACK_BYTES = 16 << 20;

  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder()
          .sites("frankfurt", "bangalore", "austin")
          .nodesPerSite(1)
          .config("federation.progressTimeout", "6s")
          .start();

  private final TestSite bangalore = cluster.sites().get(1);
  private final TestSite austin = cluster.sites().get(2);
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProjectWithMain(user);

  @Test
  void relayedPushOutlastsTheProgressTimeoutWhileItsPackAdvances() {
    TrackedBranch branch = new TrackedBranch(user, project, "austin/data");
    cluster.awaitConvergence();
    // Each hop needs eight seconds.
    cluster.setBandwidth(PACK_BYTES);

    branch.tryPush(bangalore, PACK_BYTES).requireAcknowledged();

    branch.verifyContent(austin);
    branch.verifyHistory(bangalore);
  }

  @Test
  void createsABranchWhileTheOwnerOfItsNameIsDetached(@TempDir Path directory) {
    cluster.awaitConvergence();
    StockGit git = StockGit.clone(directory.resolve("work"), bangalore.remoteUrl(user, project));
    Path backup = directory.resolve("backup.zip");
    cluster
        .primary()
        .runCli(cluster.admin(), "backup", "create", backup.toString())
        .requireSuccess();
    cluster.restoreSite(cluster.primary(), backup);
    waitUntil("disconnection", () -> !getStatus(bangalore).at("/peers/0/connected").asBoolean());
    cluster.startNode(cluster.primary().node(0));
    waitUntil("connection", () -> getStatus(bangalore).at("/peers/0/connected").asBoolean());

    git.run("push", "origin", "main:topic");

    assertThat(git.listRemoteRefs("origin"))
        .containsKeys("refs/heads/topic", "refs/heads/bangalore/topic");
    assertThat(getStatus(cluster.primary()).path("state").asText()).isEqualTo("detached");
    cluster.promoteSite(cluster.primary());
  }

  private JsonNode getStatus(TestSite site) {
    return site.node(0).api(cluster.admin()).get("/api/legate/v1/status");
  }
}
