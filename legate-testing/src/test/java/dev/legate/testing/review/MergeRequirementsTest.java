package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeRequirementsTest {
  private final ReviewFixture fixture;
  private final RestClient asha;

  MergeRequirementsTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    asha = fixture.replica.api(fixture.asha);
  }

  @Test
  void servesTheSameCurrentMergeCommitAtBothSitesDuringCut() {
    String ref =
        "refs/pull/%d/merge".formatted(fixture.openReview(fixture.replica, "fix", "a.txt", "a"));
    fixture.git.run("fetch", "origin", ref);
    fixture.advanceMain("b.txt", "b");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLink();

    Set<String> commitIds = new HashSet<>();
    for (TestSite site : fixture.cluster.sites()) {
      fixture.git.run("fetch", site.remoteUrl(fixture.ben, fixture.project), ref);
      commitIds.add(fixture.git.resolveRevision("FETCH_HEAD"));
    }

    assertThat(commitIds).hasSize(1);
    assertThat(fixture.git.run("rev-parse", "FETCH_HEAD^@").stdout())
        .isEqualTo(fixture.git.run("rev-parse", "main", "HEAD").stdout());
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    fixture.advanceMain("a.txt", "conflict");
    assertThat(fixture.git.tryRun("fetch", "origin", ref).stderr())
        .contains("couldn't find remote ref");
  }

  @Test
  void strictRuleMergesOnlyAfterAnUpdateThatKeepsTheApproval() {
    fixture.protectMain(
        Map.of(
            "required_status_checks",
            Map.of("strict", true),
            "required_pull_request_reviews",
            Map.of()));
    int branchReview = fixture.openReview(fixture.replica, "fix", "a.txt", "a");
    fixture.git.run("switch", "--create", "single", "main");
    fixture.git.commitFile("b.txt", "b", "Add b\n\nChange-Id: I" + "1".repeat(40));
    int commitReview = fixture.push(fixture.replica, "HEAD:refs/for/main").getFirst();
    fixture.advanceMain("c.txt", "c");

    for (int number : List.of(branchReview, commitReview)) {
      fixture.approveReview(fixture.replica, fixture.ben, number);
      assertRefused(
          fixture.tryMerge(fixture.replica, number, Map.of()), 405, "lacks changes of main");

      fixture
          .replica
          .api(fixture.ben)
          .put(fixture.formatPullPath(number, "/update-branch"), Map.of());

      assertThat(asha.get(fixture.formatPullPath(number, "")).path("changed_files").asInt())
          .isOne();
      fixture.tryMerge(fixture.replica, number, Map.of()).requireSuccess();
    }
  }

  @Test
  void protectionListsOnlyMergersWhomEveryRuleAllows() {
    String path = fixture.project.apiPath("/branches/main/protection");
    fixture.protectMain(
        Map.of(
            "restrictions", Map.of("users", List.of(fixture.ben.login(), fixture.chen.login()))));
    asha.put(
        fixture.project.apiPath("/branches/m*/protection"),
        Map.of("restrictions", Map.of("users", List.of(fixture.chen.login()))));

    assertThat(asha.get(path).at("/restrictions/users"))
        .map(user -> user.path("login").asText())
        .containsExactly(fixture.chen.login());
  }

  @Test
  void enforcesMergersMethodsThreadsAndAdministrators() {
    int number = fixture.openReview(fixture.replica, "fix", "app.txt", "fixed\n");
    long threadId = fixture.commentOnLine(fixture.replica, number, 1, "Why?");
    asha.patch(fixture.project.apiPath(""), Map.of("allow_rebase_merge", false));
    fixture.protectMain(
        Map.of(
            "enforce_admins",
            true,
            "required_linear_history",
            true,
            "required_conversation_resolution",
            true,
            "restrictions",
            Map.of("users", List.of(fixture.ben.login()))));
    Map<String, String> squash = Map.of("merge_method", "squash");

    assertThat(fixture.tryPush(fixture.replica, "HEAD:main").stderr())
        .contains("only by merging a review");
    assertRefused(
        fixture
            .replica
            .api(fixture.chen)
            .send("PUT", fixture.formatPullPath(number, "/merge"), squash),
        403,
        "may merge");
    for (String method : List.of("merge", "rebase")) {
      assertRefused(
          fixture.tryMerge(fixture.replica, number, Map.of("merge_method", method)),
          422,
          "[squash]");
    }
    assertRefused(
        fixture.tryMerge(fixture.replica, number, squash), 405, "threads must be resolved");
    asha.put(fixture.formatReviewPath(number, "/threads/" + threadId + "/resolution"), Map.of());
    fixture.tryMerge(fixture.replica, number, squash).requireSuccess();
  }
}
