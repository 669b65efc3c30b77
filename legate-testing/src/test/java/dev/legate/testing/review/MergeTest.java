package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.INITIAL_TEXT;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MergeTest {
  private final ReviewFixture fixture;
  private final StockGit git;
  private final TestSite replica;

  MergeTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    git = fixture.git;
    replica = fixture.replica;
  }

  @ParameterizedTest
  @CsvSource({"merge, 5, 1", "squash, 3, 0", "rebase, 4, 0"})
  void eachMethodCombinesBothSides(String method, int expectedCommitCount, int expectedMergeCount) {
    int number =
        fixture.openReview(replica, "login", "app.txt", replaceLine(INITIAL_TEXT, 5, "review"));
    git.commitFile("src/b.txt", "b\n", "Second");
    fixture.push(replica, "HEAD");
    fixture.advanceMain("app.txt", replaceLine(INITIAL_TEXT, 25, "main"));
    fixture.approveReview(replica, fixture.ben, number);

    JsonNode result =
        fixture
            .tryMerge(replica, number, Map.of("merge_method", method, "delete_branch", true))
            .requireSuccess()
            .json();

    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt", "origin/main:src/b.txt"))
        .isEqualTo(replaceLine(replaceLine(INITIAL_TEXT, 5, "review"), 25, "main") + "b\n");
    assertThat(git.run("rev-list", "origin/main").stdout())
        .startsWith(result.path("sha").asText())
        .hasLineCount(expectedCommitCount);
    assertThat(git.run("rev-list", "--merges", "origin/main").stdout())
        .hasLineCount(expectedMergeCount);
    assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/bangalore/login");
    git.run("fsck", "--strict");
    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "the review is merged");
  }

  @Test
  void votesStatusesAndTheExpectedHeadEachBlock() {
    fixture.protectMain(
        Map.of(
            "required_status_checks",
            Map.of("contexts", List.of("ci")),
            "required_pull_request_reviews",
            Map.of("required_approving_review_count", 1)));
    int number = fixture.openReview(replica, "login", "a.txt", "a\n");
    RestClient chen = replica.api(fixture.chen);
    String statuses = fixture.project.apiPath("/statuses/" + git.resolveRevision("HEAD"));
    assertRefused(
        fixture.tryMerge(replica, number, Map.of()),
        405,
        "0 of 1 required approvals; the required status ci is missing");

    fixture.approveReview(replica, fixture.ben, number);
    JsonNode objection =
        chen.post(fixture.formatPullPath(number, "/reviews"), Map.of("event", "REQUEST_CHANGES"));
    chen.post(statuses, Map.of("context", "ci", "state", "failure"));
    assertRefused(
        fixture.tryMerge(replica, number, Map.of()),
        405,
        "requested changes; the required status ci reports failure");

    chen.post(statuses, Map.of("context", "ci", "state", "success"));
    assertThat(
            chen.get(fixture.project.apiPath("/commits/bangalore/login/status"))
                .path("state")
                .asText())
        .isEqualTo("success");
    replica
        .api(fixture.asha)
        .put(
            fixture.formatPullPath(number, "/reviews/" + objection.path("id") + "/dismissals"),
            null);
    assertRefused(
        fixture.tryMerge(replica, number, Map.of("sha", git.resolveRevision("main"))),
        409,
        "expected");
    fixture.tryMerge(replica, number, Map.of("sha", git.resolveRevision("HEAD"))).requireSuccess();
    assertThat(fixture.getReview(number, "").path("owner_site").asText()).isEqualTo("bangalore");
  }

  @Test
  void codeOwnersComeFromTheTarget() {
    fixture.advanceMain(
        ".github/CODEOWNERS",
        "\uFEFF* @%s\r\n\r\n".formatted(fixture.chen.login().toUpperCase(Locale.ROOT)));
    fixture.protectMain(
        Map.of(
            "required_pull_request_reviews",
            Map.of("required_approving_review_count", 1, "require_code_owner_reviews", true)));
    int number =
        fixture.openReview(replica, "owners", ".github/CODEOWNERS", "* @" + fixture.ben.login());
    fixture.approveReview(replica, fixture.ben, number);

    assertRefused(
        fixture.tryMerge(replica, number, Map.of()),
        405,
        "needs the approval of @" + fixture.chen.login());
    fixture.approveReview(replica, fixture.chen, number);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @Test
  void approvalSurvivesOnlyATrivialRebase() {
    int number =
        fixture.openReview(replica, "login", "app.txt", replaceLine(INITIAL_TEXT, 20, "review"));
    fixture.approveReview(replica, fixture.ben, number);
    fixture.advanceMain("app.txt", "header\n" + INITIAL_TEXT);
    git.run("rebase", "main");
    fixture.push(replica, "HEAD");
    assertThat(fixture.getReview(number, "").at("/votes/0/validity").asText())
        .isEqualTo("carried_over");
    assertThat(fixture.getReview(number, "/revisions/2/files?since=1")).isEmpty();

    git.commitFile("app.txt", "header\n" + replaceLine(INITIAL_TEXT, 20, "  review"), "Indent");
    fixture.push(replica, "HEAD");

    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "0 of 1 required approvals");
  }

  @Test
  void approvalEndsWithTheVotersPermission() {
    int number = fixture.openReview(replica, "login", "a.txt", "a\n");
    fixture.approveReview(replica, fixture.chen, number);
    replica
        .api(fixture.asha)
        .delete(fixture.project.apiPath("/collaborators/" + fixture.chen.login()));

    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "0 of 1 required approvals");
  }

  @Test
  void reviewThatWasPushedDirectlyMergesWithoutACommit() {
    git.commitFile("a.txt", "a\n", "Add a");
    String tip = git.commitFile("b.txt", "b\n", "Later");
    git.run("push", "origin", "HEAD:main");
    int number =
        fixture.push(replica, "-o", "review.create", "HEAD^:refs/heads/bangalore/login").getFirst();
    fixture.approveReview(replica, fixture.ben, number);

    assertThat(
            fixture
                .tryMerge(replica, number, Map.of())
                .requireSuccess()
                .json()
                .path("sha")
                .asText())
        .isEqualTo(tip);
  }

  @Test
  void conflictNamesItsFiles() {
    int number =
        fixture.openReview(replica, "login", "app.txt", replaceLine(INITIAL_TEXT, 5, "review"));
    git.commitFile("image.bin", new byte[] {0, 1}, "Binary");
    git.commitFile("name", "file\n", "File");
    fixture.push(replica, "HEAD");
    fixture.advanceMain("app.txt", replaceLine(INITIAL_TEXT, 5, "main"));
    fixture.advanceMain("image.bin", "\0other");
    fixture.advanceMain("name/child", "directory\n");
    fixture.approveReview(replica, fixture.ben, number);

    assertThat(
            replica
                .api(fixture.ben)
                .get(fixture.formatPullPath(number, ""))
                .path("mergeable_state")
                .asText())
        .isEqualTo("dirty");
    assertRefused(
        fixture.tryMerge(replica, number, Map.of()),
        405,
        "conflicts with its target in app.txt, image.bin, name");
  }

  @Test
  void editFollowsAFileThatTheTargetRenamed() {
    int number =
        fixture.openReview(replica, "login", "app.txt", replaceLine(INITIAL_TEXT, 5, "review"));
    git.run("switch", "main");
    git.run("rm", "app.txt");
    fixture.advanceMain("src/moved.txt", replaceLine(INITIAL_TEXT, 25, "main"));
    fixture.approveReview(replica, fixture.ben, number);

    fixture.tryMerge(replica, number, Map.of()).requireSuccess();

    git.run("merge", "--no-edit", "bangalore/login");
    assertThat(fixture.fetchAndRun("diff", "HEAD", "origin/main")).isEmpty();
  }

  @Test
  void rebaseThatWouldDropAMergeCommitsEditFailsAndReturnsTheLease() {
    int number = fixture.openReview(replica, "login", "a.txt", "a\n");
    fixture.advanceMain("b.txt", "b\n");
    git.run("merge", "--no-commit", "main");
    git.commitFile("c.txt", "only in the merge commit\n", "Merge main");
    fixture.push(replica, "HEAD");
    fixture.approveReview(replica, fixture.ben, number);

    assertRefused(
        fixture.tryMerge(replica, number, Map.of("merge_method", "rebase")),
        405,
        "use the merge or squash method");
    assertThat(fixture.getReview(number, "").path("owner_site").asText()).isEqualTo("bangalore");
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "squash", "rebase"})
  void stackMergesInOrderWithoutTheReplacedParent(String method) {
    git.commitFile("secret.txt", "withdrawn\n", "First\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Second\n\nChange-Id: Ib");
    List<Integer> numbers = fixture.push(replica, "HEAD:refs/for/main");
    git.run("reset", "--hard", "origin/main");
    git.commitFile("a.txt", "a\n", "First\n\nChange-Id: Ia");
    fixture.push(replica, "HEAD:refs/for/main");
    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    assertRefused(fixture.tryMerge(replica, numbers.getLast(), Map.of()), 405, "must merge first");

    JsonNode result =
        replica
            .api(fixture.ben)
            .post(
                fixture.formatReviewPath(numbers.getLast(), "/stack/merge"),
                Map.of("merge_method", method));

    assertThat(listValues(result.path("merged"), "/title")).containsExactly("First", "Second");
    assertThat(fixture.fetchAndRun("log", "--name-only", "origin/main"))
        .contains("a.txt", "b.txt")
        .doesNotContain("secret.txt");
  }

  @Test
  void stackedBranchMovesToTheTargetOfItsMergedParent() {
    int parent = fixture.openReview(replica, "first", "a.txt", "a\n");
    git.commitFile("b.txt", "b\n", "Second");
    int child =
        fixture
            .push(
                replica,
                "-o",
                "review.create",
                "-o",
                "review.target=bangalore/first",
                "HEAD:refs/heads/bangalore/second")
            .getFirst();
    fixture.approveReview(replica, fixture.ben, parent);
    fixture.approveReview(replica, fixture.ben, child);

    fixture.tryMerge(replica, parent, Map.of("delete_branch", true)).requireSuccess();
    fixture.tryMerge(replica, child, Map.of()).requireSuccess();

    assertThat(fixture.fetchAndRun("ls-tree", "--name-only", "origin/main"))
        .isEqualTo("a.txt\napp.txt\nb.txt\n");
  }

  @Test
  void concurrentMergesFromAllNodesOfBothSitesEachSucceedOnce() {
    List<TestNode> nodes = fixture.cluster.nodes();
    List<Integer> numbers = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      TestSite site = index % 2 == 0 ? replica : fixture.primary;
      numbers.add(fixture.openReview(site, "work-" + index, "file-" + index, "text\n"));
      fixture.approveReview(site, fixture.ben, numbers.getLast());
    }
    fixture.cluster.awaitConvergence();

    // Each review is requested twice, once at each site.
    List<RestResponse> responses =
        IntStream.range(0, 24)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    24,
                    index ->
                        fixture.tryMerge(
                            nodes.get((index + index / 12 * 3) % nodes.size()),
                            numbers.get(index % 12),
                            Map.of("merge_method", "squash"))))
            .toList();

    assertThat(responses)
        .filteredOn(response -> !response.isSuccessful())
        .allSatisfy(response -> assertRefused(response, 405, "is merged"))
        .hasSize(12);
    fixture.cluster.awaitConvergence();
    assertThat(fixture.fetchAndRun("ls-tree", "--name-only", "origin/main")).hasLineCount(13);
    assertThat(git.run("rev-list", "origin/main").stdout()).hasLineCount(13);
  }
}
