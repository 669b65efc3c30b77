package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only changes that authorized users approved and requested reach a protected branch. */
class MergeAuthorizationTest {
  private static final String UNREVIEWED = "would not give the reviewed content";

  private ReviewFixture fixture;
  private TestSite replica;
  private StockGit git;

  @BeforeEach
  void createProject(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
  }

  @Test
  void readOnlyTokenCannotApproveOrEditOwnReview() {
    int number = fixture.openReview(replica, "login", "a.txt", "a\n");

    assertRefused(
        createReadOnlyClient(fixture.ben)
            .send("POST", fixture.formatPullPath(number, "/reviews"), Map.of("event", "APPROVE")),
        403,
        "lacks the scope repo");
    assertRefused(
        createReadOnlyClient(fixture.asha)
            .send("PATCH", fixture.formatPullPath(number, ""), Map.of("state", "closed")),
        403,
        "lacks the scope repo");
  }

  @Test
  void mergeCommitCannotRevertTheTargetOutsideItsDiff() {
    String message = "Add a\n\nChange-Id: I" + "1".repeat(40);
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", message);
    int number = fixture.push(replica, "HEAD:refs/for/main").getFirst();
    fixture.approveReview(replica, fixture.ben, number);
    fixture.advanceMain("fix.txt", "fix\n");

    // The tree and the first parent are the approved ones, so the approval carries over.
    String mergeId =
        git.run("commit-tree", "-p", "HEAD^", "-p", "main", "-m", message, "HEAD^{tree}")
            .stdout()
            .strip();
    fixture.push(replica, mergeId + ":refs/for/main");

    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, UNREVIEWED);
  }

  @Test
  void branchWithTwoMergeBasesMergesOnlyWhatItsDiffShows() {
    int number = fixture.openReview(replica, "login", "a.txt", "a\n");
    for (String branch : List.of("left", "right")) {
      git.run("switch", "--create", branch, "main");
      git.commitFile(branch, branch + "\n", "Add " + branch);
    }
    git.run("switch", "main");
    git.run("merge", "--no-edit", "left", "right");
    fixture.push(replica, "main");
    git.run("switch", "bangalore/login");
    git.run("merge", "--no-edit", "--strategy=ours", "left", "right");
    fixture.push(replica, "HEAD");
    fixture.approveReview(replica, fixture.ben, number);

    // The diff shows the deletion of one file, but a merge would delete both.
    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, UNREVIEWED);

    git.run("reset", "--hard", "HEAD^");
    git.run("merge", "--no-edit", "left", "right");
    fixture.push(replica, "HEAD");
    fixture.approveReview(replica, fixture.ben, number);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
    assertThat(fixture.fetchAndRun("ls-tree", "--name-only", "origin/main"))
        .isEqualTo("a.txt\napp.txt\nleft\nright\n");
  }

  @Test
  void mergeWhenReadyEndsWithLocalSuspensionOrLossOfPermission() {
    int first = fixture.openReview(replica, "first", "a.txt", "a\n");
    int second = fixture.openReview(replica, "second", "b.txt", "b\n");
    replica.api(fixture.ben).put(fixture.formatReviewPath(first, "/auto-merge"), null);
    replica.api(fixture.chen).put(fixture.formatReviewPath(second, "/auto-merge"), null);
    RestClient admin = replica.api(fixture.cluster.admin());
    admin.put("/api/legate/v1/local-suspensions/" + fixture.ben.login(), null);
    admin.delete(fixture.project.apiPath("/collaborators/" + fixture.chen.login()));

    for (int number : List.of(first, second)) {
      fixture.approveReview(replica, fixture.cluster.admin(), number);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> fixture.getReview(number, "").path("auto_merges").isEmpty());
      assertThat(fixture.getReview(number, "").path("state").asText()).isEqualTo("open");
    }
  }

  private RestClient createReadOnlyClient(TestUser user) {
    return new RestClient(
        replica.url(),
        replica
            .api(user)
            .post("/api/v3/authorizations", Map.of("scopes", List.of("read:repo")))
            .path("token")
            .asText());
  }
}
