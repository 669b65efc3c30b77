package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"refs/heads/bangalore/work", "refs/for/main"})
  void approvalDoesNotCountWhileTheReviewContainsTheVotersCode(String ref) {
    git.run("switch", "--create", "work");
    String original = git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: I" + "2".repeat(40));
    int number = fixture.push(replica, "-o", "review.create", "HEAD:" + ref).getFirst();
    git.commitFile("b.txt", "b\n", "Add b");
    git.run("reset", "--soft", "HEAD^");
    git.run("commit", "--amend", "--no-edit");
    pushAs(fixture.ben, ref);
    fixture.approveReview(replica, fixture.ben, number);
    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "0 of 1 required approvals");

    // A rebase neither removes Ben's code nor makes Chen a contributor.
    fixture.advanceMain("fix.txt", "fix\n");
    git.run("rebase", "main");
    pushAs(fixture.chen, ref);
    fixture.approveReview(replica, fixture.chen, number);
    assertThat(listValidities(number)).containsExactly("contributor", "current");

    fixture.push(replica, original + ":" + ref);
    fixture.approveReview(replica, fixture.ben, number);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @Test
  void pushBeforeTheReviewOpenedMakesAContributorUnlessTheRuleAllowsIt() {
    git.commitFile("a.txt", "a\n", "Add a");
    pushAs(fixture.ben, "refs/heads/bangalore/work");
    int number =
        replica
            .api(fixture.asha)
            .post(
                fixture.project.apiPath("/pulls"),
                Map.of("title", "Add a", "head", "bangalore/work", "base", "main"))
            .path("number")
            .asInt();
    fixture.approveReview(replica, fixture.ben, number);
    assertThat(listValidities(number)).containsExactly("contributor");

    fixture.protectMain(
        Map.of("required_pull_request_reviews", Map.of("allow_contributor_approvals", true)));
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suggestionIsTheCodeOfWhoeverAppliesIt(boolean appliedByAuthor) {
    int number =
        fixture.openReview(
            replica,
            "work",
            "app.txt",
            ReviewFixture.replaceLine(ReviewFixture.INITIAL_TEXT, 5, "five"));
    long commentId = fixture.commentOnLine(replica, number, 5, "```suggestion\nFive\n```");
    replica
        .api(appliedByAuthor ? fixture.asha : fixture.ben)
        .post(
            fixture.formatReviewPath(number, "/suggestions"),
            Map.of("comment_ids", List.of(commentId)));
    fixture.approveReview(replica, fixture.ben, number);

    assertThat(listValidities(number)).containsExactly(appliedByAuthor ? "current" : "contributor");
  }

  @Test
  void mergeIntoTheSourceBranchAddsARevisionByTheMerger() {
    int parent = fixture.openReview(replica, "parent", "a.txt", "a\n");
    git.run("switch", "--create", "bangalore/child");
    git.commitFile("b.txt", "b\n", "Add b");
    int child =
        fixture
            .push(replica, "-o", "review.create", "-o", "review.target=bangalore/parent", "HEAD")
            .getFirst();

    JsonNode merge = fixture.tryMerge(replica, child, Map.of()).requireSuccess().json();
    fixture.approveReview(replica, fixture.ben, parent);

    assertThat(replica.api(fixture.asha).get(fixture.formatPullPath(parent, "")).at("/head/sha"))
        .isEqualTo(merge.path("sha"));
    assertThat(listValidities(parent)).containsExactly("contributor");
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
    fixture.approveReview(replica, fixture.ben, number);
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

    // A diff from either merge base would show the deletion of only one file.
    assertThat(
            ReviewFixture.listValues(
                replica.api(fixture.ben).get(fixture.formatPullPath(number, "/files")),
                "/filename"))
        .containsExactly("a.txt", "left", "right");
    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "0 of 1");

    fixture.approveReview(replica, fixture.ben, number);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
    assertThat(fixture.fetchAndRun("diff", "--name-status", "origin/main^", "origin/main").lines())
        .containsExactly("A\ta.txt", "D\tleft", "D\tright");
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

  @Test
  void mergeWhenReadyEndsWithRevocationOfItsToken() {
    int number = fixture.openReview(replica, "login", "a.txt", "a\n");
    fixture.approveReview(replica, fixture.chen, number);
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    fixture.revokeTokens(fixture.ben);
    replica.api(fixture.ben).put(fixture.formatReviewPath(number, "/auto-merge"), null);

    fixture.cluster.healLink();

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> fixture.getReview(number, "").path("auto_merges").isEmpty());
    JsonNode review = fixture.getReview(number, "");
    assertThat(review.path("state").asText()).isEqualTo("open");
    assertThat(review.path("attention").toString()).contains("has been revoked");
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

  private void pushAs(TestUser user, String ref) {
    git.run("push", "--force", replica.remoteUrl(user, fixture.project), "HEAD:" + ref);
  }

  private List<String> listValidities(int number) {
    return ReviewFixture.listValues(fixture.getReview(number, "").path("votes"), "/validity");
  }
}
