package dev.legate.testing.node;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProjectMoveTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.replica();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(user);
  @TempDir Path directory;

  @Test
  void noRequestFailsWhileAProjectWithABacklogMovesBackAndForth() throws IOException {
    StockGit git = StockGit.init(directory.resolve("source"), site.remoteUrl(user, project));
    git.run("lfs", "install", "--local");
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    git.commitFile("model.bin", "Stored outside Git", "Add a model");
    git.run("push", "origin", "main");
    cluster.cutLinkAndAwaitDetection();
    git.commitFile("README.md", "Hello", "Add a README");
    git.run("push", "origin", "HEAD:refs/for/main");
    TrackedBranch large = new TrackedBranch(user, project, "bangalore/large");

    CompletableFuture<Void> moves = CompletableFuture.runAsync(() -> moveProject(site, 1, 2, 1, 3));
    for (int index = 0; !moves.isDone(); index++) {
      TestNode node = site.node(index % 3);
      large.tryPush(node, index % 8 == 0 ? 600 << 10 : 16 << 10).requireAcknowledged();
      assertReviewIsFound(node);
    }
    moves.join();
    cluster.healLink();
    cluster.awaitConvergence();

    for (TestNode node : cluster.nodes()) {
      assertReviewIsFound(node);
      large.verifyContent(node);
      StockGit clone =
          StockGit.clone(directory.resolve(node.name()), node.remoteUrl(user, project));
      clone.run("fsck", "--strict");
      clone.run("lfs", "install", "--local");
      clone.run("lfs", "pull");
      assertThat(clone.directory().resolve("model.bin")).hasContent("Stored outside Git");
    }
  }

  @Test
  void noPushFailsAtEitherSiteWhileBothMoveTheProject() throws IOException {
    new TrackedBranch(user, project, "main").push(cluster.primary());
    try (ContinuousPushes pushes = new ContinuousPushes(cluster.nodes(), user, List.of(project))) {
      for (TestSite movingSite : cluster.sites()) {
        pushes.awaitProgress();
        CompletableFuture<Void> moves =
            CompletableFuture.runAsync(() -> moveProject(movingSite, 1, 2, 1));
        while (!moves.isDone()) {
          assertThat(verifyProject()).isIn("equal", "in_transit");
        }
        moves.join();
      }
      pushes.awaitProgress();
      pushes.close();
      cluster.awaitConvergence();
      pushes.stopAndVerify(cluster.nodes());
    }
    assertThat(
            site.runCli(cluster.admin(), "project", "move", project.fullName(), "--shard=99")
                .stderr())
        .contains("only to a shard with the same nodes");
  }

  @Test
  void forwardedPackIsSentAgainAfterBothSitesMoveTheProject() {
    TrackedBranch branch = new TrackedBranch(user, project, "frankfurt/large");
    branch.push(cluster.primary());
    cluster.awaitConvergence();
    cluster.sites().forEach(movingSite -> moveProject(movingSite, 1));
    long projectId = site.api(user).get(project.apiPath("")).path("id").asLong();
    cluster.setBandwidth(8_000_000);
    CompletableFuture<PushReport> push =
        CompletableFuture.supplyAsync(
            () -> branch.tryPush(site, 12 << 20), Thread::startVirtualThread);
    waitUntil(
        "the start of the pack's transfer",
        () -> push.isDone() || hasPartialFile(cluster.primary(), 1, projectId));

    // The owner's new shard lacks the pack, so the sender must read it again after its own move.
    moveProject(site, 2);
    moveProject(cluster.primary(), 2);
    cluster.setBandwidth(NetworkConditions.UNLIMITED_BANDWIDTH);

    push.join().requireAcknowledged();
    cluster.sites().forEach(branch::verifyContent);
  }

  private static boolean hasPartialFile(TestSite receiver, int shardId, long projectId) {
    String directory = "store/shards/%d/%d".formatted(shardId, projectId);
    return receiver.nodes().stream()
        .map(node -> node.dataDirectory().resolve(directory).toFile().list())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .anyMatch(name -> name.endsWith(".partial"));
  }

  private void moveProject(TestSite movingSite, int... shardIds) {
    for (int shardId : shardIds) {
      movingSite
          .runCli(cluster.admin(), "project", "move", project.fullName(), "--shard=" + shardId)
          .requireSuccess();
    }
  }

  private String verifyProject() {
    RestClient api = cluster.primary().api(cluster.admin());
    long previousId = api.get(project.apiPath("")).path("id").asLong() - 1;
    return api.post("/api/legate/v1/sites/bangalore/verify?after=" + previousId, null)
        .path(0)
        .path("result")
        .asText();
  }

  private void assertReviewIsFound(TestNode node) {
    assertThat(
            node.api(user)
                .get("/api/v3/search/issues?q=is:pr+author:" + user.login())
                .path("total_count")
                .asInt())
        .as(node.name())
        .isEqualTo(1);
  }
}
