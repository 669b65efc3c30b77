package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
  private final List<Long> numbersAndIds = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void eachSiteRecoversFromItsBackupWhileTheOtherTakesPushes() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser user = cluster.createUser("asha");
      TrackedBranch main = createMainBranch(cluster, user);
      List<TrackedBranch> branches = new ArrayList<>();

      for (TestSite site : cluster.sites()) {
        TestSite liveSite = site.equals(cluster.primary()) ? cluster.replica() : cluster.primary();
        TrackedBranch handedOver =
            openReview(site, user, main.fork("handed-over-by-" + site.name()));
        Path backup = createBackup(cluster, site);
        TrackedBranch later = openReview(site, user, main.fork(site.name() + "/later"));
        later.tryPush(site, 2 << 20).requireAcknowledged();
        handedOver.moveLease(site, liveSite);
        TrackedBranch inLaterProject =
            new TrackedBranch(user, cluster.createProject(user), site.name() + "/topic");
        inLaterProject.push(site);
        TrackedBranch inDeletedProject =
            new TrackedBranch(user, cluster.createProject(user), site.name() + "/topic");
        inDeletedProject.push(site);
        long deletedId = deleteProject(cluster, user, inDeletedProject.project());
        String uploadId = uploadLfsFile(site, user, main.project());
        cluster.awaitConvergence();

        try (ContinuousPushes pushes =
            new ContinuousPushes(List.of(liveSite), user, List.of(main.project()))) {
          pushes.awaitProgress();
          cluster.restoreSite(site, backup);
          cluster.cutLink();
          cluster.startNode(site.node(0));
          cluster.awaitState(site, "detached");
          waitUntil(
              "the shards",
              () ->
                  site.api(cluster.admin())
                      .get("/api/legate/v1/nodes")
                      .path(0)
                      .path("state")
                      .asText()
                      .equals("ready"));
          assertThat(site.node(0).isReady()).isFalse();
          assertThatThrownBy(() -> site.smartHttp(user, main.project()).listRefs())
              .hasMessageContaining("restored from a backup");
          assertThat(site.api(user).send("GET", "/api/v3/user/repos", null).status())
              .isEqualTo(503);
          cluster.healLink();
          recoverWhileDeletingProjects(cluster, site, user);
          pushes.awaitProgress();
          pushes.stopAndVerify(List.of(liveSite));
          cluster.awaitConvergence();
          pushes.stopAndVerify(List.of(site));
        }

        verifyMirror(site, user, main.project(), uploadId);
        assertThat(handedOver.getOwner(site)).isEqualTo(liveSite.name());
        cluster
            .primary()
            .api(cluster.admin())
            .post("/api/legate/v1/deleted-repos/" + deletedId + "/restore", null);
        cluster.awaitConvergence();
        inDeletedProject.verifyContent(site);
        branches.addAll(List.of(handedOver, later, inLaterProject));
        branches.forEach(branch -> branch.push(site));
        branches.add(openReview(site, user, main.fork(site.name() + "/restored")));
        cluster.awaitConvergence();
        branches.forEach(branch -> cluster.sites().forEach(branch::verifyContent));
      }
      assertThat(numbersAndIds).doesNotHaveDuplicates();
      cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }

  @Test
  void replicaRestoredTogetherWithThePrimaryOpensReviewsThroughACut() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite replica = cluster.replica();
      TestUser user = cluster.createUser("asha");
      TrackedBranch main = createMainBranch(cluster, user);
      cluster.cutLink();
      // Each backup has records that the other lacks.
      for (TestSite site : cluster.sites()) {
        openReview(site, user, main.fork(site.name() + "/undelivered"));
        cluster.restoreSite(site, createBackup(cluster, site));
      }
      cluster.healLink();
      cluster.nodes().forEach(cluster::startNode);
      cluster.promoteSite(cluster.primary());
      cluster.rejoinSite(replica);
      for (TestSite site : cluster.sites()) {
        assertThat(replica.api(user).get(main.project().apiPath("/pulls")).findValuesAsText("ref"))
            .contains(site.name() + "/undelivered");
      }

      cluster.cutLink();
      openReview(replica, user, main.fork(replica.name() + "/restored"));

      cluster.healLink();
      cluster.awaitConvergence();
      TrackedBranch inLaterProject = createMainBranch(cluster, user);
      cluster.cutLink();
      assertThat(
              inLaterProject
                  .fork(replica.name() + "/topic")
                  .push(replica, "review.create")
                  .reviewNumbers())
          .hasSize(1);
      assertThat(numbersAndIds).doesNotHaveDuplicates();
    }
  }

  @Test
  void siteWithoutPeersRepeatsNoNumberOrIdAfterTwoRestoresOfOneBackup() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      main.push(site);
      Path backup = createBackup(cluster, site);
      openReview(site, admin, main.fork("topic"));

      for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
        cluster.restoreSite(site, backup);
        cluster.startSite(site);
        assertThat(main.tryPush(site, 1).rejections().toString())
            .contains("restored from a backup", "legate site promote");
        cluster.promoteSite(site);
        openReview(site, admin, main.fork("topic"));
      }
      assertThat(numbersAndIds).doesNotHaveDuplicates();
    }
  }

  /** Returns the ID of a commit that only a review ref reaches. */
  private String uploadLfsFile(TestSite site, TestUser user, TestProject project) {
    StockGit git =
        StockGit.clone(directory.resolve("upload-" + site.name()), site.remoteUrl(user, project));
    git.run("lfs", "install", "--local");
    git.run("lfs", "track", "asset.bin");
    git.run("add", ".gitattributes");
    String commitId = git.commitFile("asset.bin", site.name(), "Add an asset");
    git.run("push", "origin", "HEAD:refs/for/main");
    return commitId;
  }

  private void verifyMirror(TestSite site, TestUser user, TestProject project, String uploadId) {
    StockGit git =
        StockGit.init(directory.resolve("mirror-" + site.name()), site.remoteUrl(user, project));
    git.run("lfs", "install", "--local");
    git.run("fetch", "origin", "refs/*:refs/remotes/origin/*");
    git.run("fsck", "--strict");
    git.run("checkout", uploadId);
    assertThat(git.directory().resolve("asset.bin")).hasContent(site.name());
  }

  private static TrackedBranch createMainBranch(TestCluster cluster, TestUser user) {
    TrackedBranch main = new TrackedBranch(user, cluster.createProject(user), "main");
    main.push(cluster.primary());
    cluster.awaitConvergence();
    return main;
  }

  /** A deletion waits for each replica, until that confirms it or is sealed. */
  private static void recoverWhileDeletingProjects(
      TestCluster cluster, TestSite site, TestUser user) {
    RestClient api = cluster.primary().api(user);
    List<String> paths = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletableFuture<Void> recovery =
          CompletableFuture.runAsync(() -> cluster.recoverSite(site), executor);
      await()
          .atMost(ClusterClient.TIMEOUT)
          .pollInterval(Duration.ofMillis(500))
          .until(() -> {
            if (site.equals(cluster.replica())) {
              String path =
                  "/api/v3/repos/"
                      + api.post("/api/v3/user/repos", Map.of("name", "deleted-" + paths.size()))
                          .path("full_name")
                          .asText();
              paths.add(path);
              executor.execute(() -> api.send("DELETE", path, null));
            }
            return recovery.isDone();
          });
      recovery.join();
    }
    paths.forEach(path ->
        waitUntil("the deletion of " + path, () -> api.send("GET", path, null).status() == 404));
  }

  /** Returns the project's ID once its deletion has completed. */
  private static long deleteProject(TestCluster cluster, TestUser user, TestProject project) {
    RestClient api = cluster.primary().api(user);
    long id = api.get(project.apiPath("")).path("id").asLong();
    api.send("DELETE", project.apiPath(""), null).requireSuccess();
    waitUntil("the deletion", () -> api.send("GET", project.apiPath(""), null).status() == 404);
    return id;
  }

  private Path createBackup(TestCluster cluster, TestSite site) {
    Path backup = directory.resolve(site.name() + ".zip");
    site.runCli(cluster.admin(), "backup", "create", backup.toString()).requireSuccess();
    return backup;
  }

  /** Records the number of the new review and the ID of a comment on it. */
  @CanIgnoreReturnValue
  private TrackedBranch openReview(TestSite site, TestUser user, TrackedBranch branch) {
    long number = branch.push(site, "review.create").reviewNumbers().getFirst();
    String commentsPath = branch.project().apiPath("/issues/" + number + "/comments");
    numbersAndIds.add(number);
    numbersAndIds.add(
        site.api(user).post(commentsPath, Map.of("body", "Comment")).path("id").asLong());
    return branch;
  }
}
