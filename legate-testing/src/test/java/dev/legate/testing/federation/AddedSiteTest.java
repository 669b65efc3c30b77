package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** An installation of one site, which gets its first replica after a backup. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AddedSiteTest {
  @TempDir static Path backup;
  private static TestCluster cluster;
  private static TestSite austin;
  private static TrackedBranch main;
  private static TrackedBranch inDeletedProject;
  private static long deletedId;
  private static TestProject withSiteNameBranch;

  @BeforeAll
  static void addSite() {
    cluster = TestCluster.builder().sites("frankfurt").spareSites("austin").nodesPerSite(1).start();
    austin = cluster.site("austin");
    TestUser admin = cluster.admin();
    RestClient api = cluster.primary().api(admin);
    main = new TrackedBranch(admin, cluster.createProject(admin), "main");
    main.push(cluster.primary());
    main.fork("topic").push(cluster.primary(), "review.create");
    // Keeps the review and the joining of the site apart in the new site's log.
    main.tryPush(cluster.primary(), 4 << 20).requireAcknowledged();
    inDeletedProject = new TrackedBranch(admin, cluster.createProject(admin), "main");
    inDeletedProject.push(cluster.primary());
    withSiteNameBranch = cluster.createProjectWithMain(admin);
    new TrackedBranch(admin, withSiteNameBranch, "austin").push(cluster.primary());
    String deletedPath = inDeletedProject.project().apiPath("");
    deletedId = api.get(deletedPath).path("id").asLong();
    api.send("DELETE", deletedPath, null).requireSuccess();
    waitUntil("the deletion", () -> api.send("GET", deletedPath, null).status() == 404);
    cluster.primary().runCli(admin, "backup", "create", backup.toString()).requireSuccess();

    cluster.setBandwidth(8_000_000);
    cluster.startNode(austin.node(0));
    cluster.primary().runCli(admin, "site", "add", "austin").requireSuccess();
    cluster.awaitReady(austin.node(0));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void searchFindsReviewsFromBeforeTheSiteJoined() {
    assertThat(austin.api(cluster.admin()).get("/api/v3/search/issues?q=is:pr").path("items"))
        .as("reviews found")
        .hasSize(1);
  }

  @Test
  @Order(2)
  void projectThatWasDeletedMeanwhileIsCompleteAfterItsRestore() throws IOException {
    cluster
        .primary()
        .api(cluster.admin())
        .post("/api/legate/v1/deleted-repos/" + deletedId + "/restore", null);
    cluster.awaitConvergence();

    assertThat(austin.smartHttp(cluster.admin(), inDeletedProject.project()).listRefs())
        .as("refs of the restored project")
        .containsKey(inDeletedProject.ref());
    inDeletedProject.verifyContent(austin);
  }

  @Test
  @Order(2)
  void pushInACutSucceedsAlthoughABranchHasTheSiteName(@TempDir Path directory) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            new TrackedBranch(cluster.admin(), withSiteNameBranch, "austin-provisional/topic")
                .getOwner(austin)
                .equals("austin"));
    cluster.awaitConvergence();
    StockGit git =
        StockGit.clone(directory, austin.remoteUrl(cluster.admin(), withSiteNameBranch))
            .withTimeout(Duration.ofMinutes(1));
    cluster.cutLinkAndAwaitDetection();
    try {
      assertThat(git.run("push", "origin", "HEAD:refs/heads/topic").stderr())
          .contains("austin-provisional/topic");
      assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/frankfurt/x").stderr())
          .contains("[remote rejected]", "austin-provisional/frankfurt/x")
          .doesNotContain("outcome unknown");
    } finally {
      cluster.healLink();
    }
    cluster.awaitConvergence();
    assertThat(git.listRemoteRefs("origin"))
        .containsKey("refs/heads/topic")
        .doesNotContainKey("refs/heads/austin-provisional/topic");
  }

  @Test
  @Order(3)
  void primaryRecoversFromAReplicaThatItsBackupLacks() throws IOException {
    main.push(cluster.primary());
    cluster.awaitConvergence();
    TrackedBranch topic = main.fork("austin/topic");
    topic.push(austin);
    cluster.awaitConvergence();

    cluster.restoreSite(cluster.primary(), backup);
    cluster.recoverSite(cluster.primary());

    assertThat(cluster.primary().smartHttp(cluster.admin(), main.project()).listRefs())
        .as("refs of the restored primary")
        .containsKey(topic.ref());
    main.push(cluster.primary());
    cluster.awaitConvergence();
    topic.verifyContent(cluster.primary());
    main.verifyContent(austin);
    cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
  }

  @Test
  @Order(4)
  void addedSiteRejoinsWithEmptyDisks() {
    cluster.local().wipeSite(austin.name());

    cluster.rejoinSite(austin);

    main.verifyContent(austin);
    main.fork("austin/rejoined").push(austin, "review.create");
  }
}
