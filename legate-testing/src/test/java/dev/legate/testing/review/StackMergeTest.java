package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The check and the preview of a stack agree with its merge. */
class StackMergeTest {
  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  StackMergeTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
  }

  @Test
  void strictStackWithAnOutdatedChildMergesNothing() {
    fixture.protectMain(Map.of("required_status_checks", Map.of("strict", true)));
    List<Integer> numbers = uploadStack();
    String path = fixture.formatReviewPath(numbers.getLast(), "/stack/merge");
    reviseParent();

    assertRefused(api.send("POST", path, Map.of()), 405, "lacks changes of main");
    assertThat(api.get(fixture.project.apiPath("/pulls"))).hasSize(2);

    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    fixture.push(replica, "HEAD:refs/for/main");
    assertThat(api.post(path, Map.of()).path("merged")).hasSize(2);
  }

  @Test
  void closingTheTopReviewCannotSplitAStackMerge() {
    for (int index = 0; index < 5; index++) {
      git.commitFile(index + ".txt", "text\n", "Add a file\n\nChange-Id: I" + index);
    }
    List<Integer> numbers = fixture.push(replica, "HEAD:refs/for/main");
    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    fixture.cluster.awaitConvergence();
    RestClient primaryApi = fixture.primary.api(fixture.asha);
    String bottomPath = fixture.formatPullPath(numbers.getFirst(), "");
    String topPath = fixture.formatPullPath(numbers.getLast(), "");

    CompletableFuture<JsonNode> merge =
        CompletableFuture.supplyAsync(
            () -> api.post(fixture.formatReviewPath(numbers.getLast(), "/stack/merge"), Map.of()));
    await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> merge.isDone() || primaryApi.get(bottomPath).path("merged").asBoolean());

    assertRefused(primaryApi.send("PATCH", topPath, Map.of("state", "closed")), 422, "is merged");
    assertThat(merge.join().path("merged")).hasSameSizeAs(numbers);
    for (int number : numbers) {
      JsonNode review = fixture.getReview(number, "");
      assertThat(review.path("owner_site").asText()).isEqualTo(replica.name());
      String pullsPath = "/commits/" + review.path("merge_commit_sha").asText() + "/pulls";
      assertThat(listValues(api.get(fixture.project.apiPath(pullsPath)), "/number"))
          .containsExactly(Integer.toString(number));
    }
  }

  @Test
  void rebaseOfAStackWithAMergeCommitMergesNothingUnderLinearHistory() {
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: Ia");
    fixture.advanceMain("other.txt", "other\n");
    git.run("merge", "--message", "Merge main\n\nChange-Id: Ib", "main");
    List<Integer> numbers = fixture.push(replica, "HEAD:refs/for/main");
    fixture.protectMain(Map.of("required_linear_history", true));
    String path = fixture.formatReviewPath(numbers.getLast(), "/stack/merge");

    assertRefused(api.send("POST", path, Map.of("merge_method", "rebase")), 422, "squash it");
    assertThat(api.get(fixture.project.apiPath("/pulls"))).hasSize(2);
  }

  @Test
  void stackWithReviewsOfBothSitesMergesIntoABranchOfTheReplica() {
    fixture.push(replica, "main:refs/heads/bangalore/next");
    fixture.cluster.awaitConvergence();
    git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: Ia");
    fixture.push(fixture.primary, "HEAD:refs/for/bangalore/next");
    fixture.cluster.awaitConvergence();
    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    int top = fixture.push(replica, "HEAD:refs/for/bangalore/next").getLast();

    JsonNode result = api.post(fixture.formatReviewPath(top, "/stack/merge"), Map.of());

    assertThat(listValues(result.path("merged"), "/title")).containsExactly("Add a", "Add b");
    fixture.cluster.awaitConvergence();
  }

  @Test
  void stackNeedsTheOwnersThatItsLowerReviewAdds() {
    fixture.protectMain(
        Map.of("required_pull_request_reviews", Map.of("require_code_owner_reviews", true)));
    git.commitFile("CODEOWNERS", "b.txt @" + fixture.chen.login(), "Add owners\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    List<Integer> numbers = fixture.push(replica, "HEAD:refs/for/main");
    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    String path = fixture.formatReviewPath(numbers.getLast(), "/stack/merge");

    assertRefused(api.send("POST", path, Map.of()), 405, "b.txt needs the approval");
    fixture.approveReview(replica, fixture.chen, numbers.getLast());
    assertThat(api.post(path, Map.of()).path("merged")).hasSize(2);
  }

  @Test
  void mergeRefHasTheTreeThatMergingTheStackGives() {
    List<Integer> numbers = uploadStack();
    reviseParent();
    git.run("fetch", "origin", "refs/pull/" + numbers.getLast() + "/merge:preview");
    assertThat(git.run("ls-tree", "--name-only", "preview").stdout()).contains("a.txt", "b.txt");

    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    api.post(fixture.formatReviewPath(numbers.getLast(), "/stack/merge"), Map.of());
    assertThat(fixture.fetchAndRun("diff", "origin/main", "preview")).isEmpty();
  }

  @Test
  void archivedProjectOmitsAMergeRefThatItCannotStore() {
    int number = uploadStack().getLast();
    String ref = "refs/pull/" + number + "/merge";
    api.send("PATCH", fixture.project.apiPath(""), Map.of("archived", true)).requireSuccess();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            api.send("PATCH", fixture.formatPullPath(number, ""), Map.of("title", "Title"))
                .body()
                .contains("archived"));

    assertThat(git.tryRun("fetch", "origin", ref).stderr()).contains("couldn't find remote ref");
  }

  @Test
  void repeatedStackMergeListsEveryMergedReview() {
    List<Integer> numbers = uploadStack();
    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    String path = fixture.formatReviewPath(numbers.getLast(), "/stack/merge");

    for (int attempt = 0; attempt < 2; attempt++) {
      RestResponse response = api.send("POST", path, Map.of(), Map.of("Idempotency-Key", "key"));
      assertThat(listValues(response.requireSuccess().json().path("merged"), "/title"))
          .containsExactly("Add a", "Add b");
    }
  }

  @Test
  void memoryForAStackMergeDoesNotGrowWithTheStack() {
    for (int index = 0; index < 12; index++) {
      git.commitFile(index + ".txt", "text\n", "Add a file\n\nChange-Id: I" + index);
    }
    List<Integer> numbers = fixture.push(fixture.primary, "HEAD:refs/for/main");
    git.runInShell(
            """
            git branch advanced origin/main
            for index in $(seq 5000); do
              printf 'commit refs/heads/advanced\\ncommitter A <a@example.com> %d +0000\\ndata 0\\n' \\
                $((TIME + index))
              test $index -gt 1 || echo 'from refs/heads/advanced^0'
            done | git fast-import --quiet
            """
                .replace("TIME", Long.toString(Instant.now().getEpochSecond())))
        .requireSuccess();
    fixture.push(fixture.primary, "advanced:main");
    numbers.forEach(number -> fixture.approveReview(fixture.primary, fixture.ben, number));

    String path = fixture.formatReviewPath(numbers.getLast(), "/stack/merge");
    CompletableFuture<JsonNode> merge =
        CompletableFuture.supplyAsync(
            () -> fixture.primary.api(fixture.asha).post(path, Map.of("merge_method", "rebase")));
    DoubleSummaryStatistics reservedBytes = new DoubleSummaryStatistics();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> {
          reservedBytes.accept(
              fixture.cluster.sumMetric(fixture.primary, "legate_memory_reserved_bytes"));
          return merge.isDone();
        });

    assertThat(merge.join().path("merged")).hasSameSizeAs(numbers);
    assertThat(reservedBytes.getMax()).as("peak reserved bytes").isLessThan(110e6);
  }

  private List<Integer> uploadStack() {
    git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    return fixture.push(replica, "HEAD:refs/for/main");
  }

  private void reviseParent() {
    git.run("reset", "--hard", "origin/main");
    git.commitFile("a.txt", "revised\n", "Add a\n\nChange-Id: Ia");
    fixture.push(replica, "HEAD:refs/for/main");
  }
}
