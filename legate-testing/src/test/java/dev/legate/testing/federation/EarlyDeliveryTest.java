package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyDeliveryTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser lena = cluster.createUser("lena");
  private final TestUser asha = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(lena, asha);

  @TempDir Path directory;
  @AutoClose private WebhookReceiver receiver;

  @Test
  void forwardAndMergesOvertakeBacklogInBothDirections() throws IOException {
    receiver = new WebhookReceiver();
    cluster
        .replica()
        .api(lena)
        .post(project.apiPath("/hooks"), Map.of("config", Map.of("url", receiver.getUrl())));
    StockGit frankfurt =
        StockGit.init(directory.resolve("lena"), cluster.primary().remoteUrl(lena, project));
    frankfurt.commitFile("README.md", "Hello", "Start");
    frankfurt.run("push", "origin", "main");
    frankfurt.run("push", "origin", "main:frankfurt/shared");
    cluster.awaitConvergence();
    StockGit bangalore =
        StockGit.clone(directory.resolve("asha"), cluster.replica().remoteUrl(asha, project));
    cluster.awaitConvergence();

    cluster.cutLinkAndAwaitDetection();
    pushLargeFile(frankfurt, "frankfurt/large");
    pushLargeFile(bangalore, "bangalore/large");
    int firstNumber = openApprovedReview(bangalore, "first");
    int secondNumber = openApprovedReview(bangalore, "second");
    // At this rate each large file takes over five minutes.
    cluster.setBandwidth(2_000_000);
    cluster.healLink();
    cluster
        .nodes()
        .forEach(node ->
            Awaitility.await()
                .atMost(TestCluster.TIMEOUT)
                .until(() ->
                    node.api(asha)
                        .get("/api/legate/v1/status")
                        .at("/peers/0/connected")
                        .asBoolean()));

    checkNewPushesBecomeFinalUnlessTheyNeedBacklog(bangalore, frankfurt);

    bangalore.run("switch", "--detach", "origin/main");
    String forwardedId = bangalore.commitFile("fix.txt", "Fix", "Fix");
    bangalore.run("push", "origin", "HEAD:frankfurt/shared");
    cluster
        .replica()
        .api(lena)
        .put(project.apiPath("/pulls/%d/merge".formatted(firstNumber)), Map.of());
    assertThat(bangalore.listRemoteRefs("origin").get("refs/heads/main"))
        .isEqualTo(frankfurt.listRemoteRefs("origin").get("refs/heads/main"));
    bangalore.run("switch", "--detach", "origin/bangalore/second");
    bangalore.run("commit", "--amend", "--message=Reworded");
    assertThat(
            bangalore
                .run("push", "--force", "-o", "urgent", "origin", "HEAD:bangalore/second")
                .output())
        .contains("delivered to frankfurt");
    cluster
        .primary()
        .api(lena)
        .put(project.apiPath("/pulls/%d/merge".formatted(secondNumber)), Map.of());

    assertThat(bangalore.listRemoteRefs("origin"))
        .containsEntry("refs/heads/frankfurt/shared", forwardedId)
        .doesNotContainKey("refs/heads/frankfurt/large");
    assertThat(frankfurt.listRemoteRefs("origin")).doesNotContainKey("refs/heads/bangalore/large");
    assertThat(cloneAndCheck(cluster.replica()).resolve("first.txt")).exists();
    assertThat(cloneAndCheck(cluster.primary()).resolve("second.txt")).exists();
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> receiver.listPushedIds("refs/heads/frankfurt/shared").contains(forwardedId));

    TestCluster.shared().awaitConvergence();
    assertThat(bangalore.listRemoteRefs("origin"))
        .containsKeys("refs/heads/frankfurt/large", "refs/heads/bangalore/large")
        .isEqualTo(frankfurt.listRemoteRefs("origin"));

    // The stream has now repeated the records that overtook it, which must not fire again.
    String lastId =
        bangalore
            .run("commit-tree", "-p", forwardedId, "-m", "Last", "HEAD^{tree}")
            .stdout()
            .strip();
    bangalore.run("push", "origin", lastId + ":refs/heads/frankfurt/shared");
    assertThat(
            Awaitility.await()
                .atMost(TestCluster.TIMEOUT)
                .until(
                    () -> receiver.listPushedIds("refs/heads/frankfurt/shared"),
                    ids -> ids.contains(lastId)))
        .hasSize(3)
        .endsWith(forwardedId, lastId);
  }

  private void checkNewPushesBecomeFinalUnlessTheyNeedBacklog(
      StockGit bangalore, StockGit frankfurt) {
    bangalore.run("push", "origin", "origin/bangalore/large:refs/heads/bangalore/copy");
    bangalore.run("switch", "--detach", "origin/main");
    for (String content : List.of("first", "second")) {
      String expectedId = bangalore.commitFile("live.txt", content, "Edit");
      bangalore.run("push", "origin", "HEAD:refs/heads/bangalore/live");
      Awaitility.await().atMost(TestCluster.TIMEOUT).until(() -> isFinal("bangalore/live"));
      assertThat(frankfurt.listRemoteRefs("origin"))
          .containsEntry("refs/heads/bangalore/live", expectedId)
          .doesNotContainKey("refs/heads/bangalore/copy");
    }
    assertThat(isFinal("bangalore/copy")).isFalse();
  }

  private boolean isFinal(String branch) {
    return !cluster
        .replica()
        .api(asha)
        .get(project.legateApiPath("/ref-history?ref=refs/heads/" + branch))
        .findValuesAsText("final")
        .contains("false");
  }

  private static void pushLargeFile(StockGit git, String branch) {
    byte[] content = new byte[80 << 20];
    new Random(branch.hashCode()).nextBytes(content);
    git.run("config", "core.compression", "0");
    git.commitFile("large.bin", content, "Add a large file");
    git.run("push", "origin", "HEAD:refs/heads/" + branch);
  }

  private int openApprovedReview(StockGit git, String name) {
    git.run("switch", "--detach", "origin/main");
    git.commitFile(name + ".txt", name, "Add " + name);
    int number =
        PushReport.parseReviewNumbers(
                git.run(
                        "push",
                        "-o",
                        "review.create",
                        "origin",
                        "HEAD:refs/heads/bangalore/" + name)
                    .output())
            .getFirst();
    cluster
        .replica()
        .api(lena)
        .post(project.apiPath("/pulls/%d/reviews".formatted(number)), Map.of("event", "APPROVE"));
    return number;
  }

  private Path cloneAndCheck(TestSite site) {
    StockGit clone = StockGit.clone(directory.resolve(site.name()), site.remoteUrl(asha, project));
    clone.run("fsck", "--strict");
    return clone.directory();
  }
}
