package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica loses all of its packs, is restored from a salvaged backup, and rejoins. */
class SalvagedRejoinTest {
  /** Too large for the hot tier. */
  private static final int LARGE_FILE_BYTES = 1 << 20;

  private static final Random RANDOM = new Random(1);

  @TempDir private static Path directory;

  private static TestCluster cluster;
  private static TestUser admin;
  private static TestProject delivered;
  private static TestProject undelivered;
  private static String deliveredId;
  private static String intactId;
  private static String lostId;

  @BeforeAll
  static void rejoinWithoutPacks() throws IOException {
    cluster = TestCluster.builder().nodesPerSite(1).start();
    admin = cluster.admin();
    TestSite replica = cluster.replica();
    delivered = cluster.createProjectWithMain(admin);
    undelivered = cluster.createProjectWithMain(admin);
    deliveredId = pushLargeFile(cloneProject(cluster.primary(), delivered, "first"), "main");
    pushLargeFile(cloneProject(cluster.primary(), undelivered, "second"), "main");
    cluster.awaitConvergence();
    StockGit git = cloneProject(replica, undelivered, "cut");
    cluster.cutLinkAndAwaitDetection();
    intactId = git.commitFile("small.txt", "text", "Add a small file");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/intact");
    pushLargeFile(git, "bangalore/lost");
    lostId = git.commitFile("later.txt", "text", "Build on the large file");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/lost");
    cluster.killSite(replica);

    TestNode node = replica.node(0);
    try (var files = Files.walk(node.dataDirectory())) {
      for (Path pack : files.filter(file -> file.toString().endsWith(".pack")).toList()) {
        Files.delete(pack);
      }
    }
    Path backup = directory.resolve("salvaged");
    String config = "--config=" + cluster.local().getDirectory().configFile(node.name());
    assertThat(
            node.runCli(
                    admin,
                    "backup",
                    "salvage",
                    config,
                    "--survivors=" + node.name(),
                    backup.toString())
                .requireSuccess()
                .stdout())
        .contains("missing or damaged");
    cluster.restoreSite(replica, backup);
    cluster.healLink();
    cluster.rejoinSite(replica);
    cluster.awaitState(replica, "serving");
    cluster.awaitConvergence();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void receivesTheObjectsOfADeliveredPackAgain() {
    StockGit git = cloneProject(cluster.replica(), delivered, "delivered");

    assertThat(git.run("rev-parse", "HEAD").stdout()).startsWith(deliveredId);
  }

  @Test
  void rescuesAnIntactPushOnADeliveredPackAndListsTheLostOne() {
    for (TestSite site : cluster.sites()) {
      assertThat(cloneProject(site, undelivered, site.name()).listRemoteRefs("origin"))
          .containsEntry("refs/heads/bangalore/intact", intactId)
          .doesNotContainKey("refs/heads/bangalore/lost");
    }
    Conditions.waitUntil(
        "the lost push is listed",
        () ->
            cluster
                .primary()
                .api(admin)
                .get("/api/legate/v1/unapplied-edits")
                .toString()
                .contains(lostId));
  }

  @Test
  void acceptsTheLostCommitsAgain() {
    StockGit git = StockGit.clone(directory.resolve("again"), directory.resolve("cut").toString());
    String replicaUrl = cluster.replica().remoteUrl(admin, undelivered);

    git.run("push", replicaUrl, lostId + ":refs/heads/bangalore/again");

    cluster.awaitConvergence();
    cluster.primary().runCli(admin, "site", "verify").requireSuccess();
  }

  private static StockGit cloneProject(TestSite site, TestProject project, String name) {
    return StockGit.clone(directory.resolve(name), site.remoteUrl(admin, project));
  }

  @CanIgnoreReturnValue
  private static String pushLargeFile(StockGit git, String branch) {
    byte[] content = new byte[LARGE_FILE_BYTES];
    RANDOM.nextBytes(content);
    String id = git.commitFile("large.bin", content, "Add a large file");
    git.run("push", "origin", "HEAD:refs/heads/" + branch);
    return id;
  }
}
