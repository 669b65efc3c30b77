package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergeQueueTest {
  private static final String QUEUE_PREFIX = "gh-readonly-queue/main/";

  private final ReviewFixture fixture;

  MergeQueueTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    fixture.protectMain(
        Map.of(
            "merge_queue",
            true,
            "required_status_checks",
            Map.of("strict", true, "contexts", List.of("ci"))));
  }

  @Test
  void testsEntriesTogetherAndMergesExactlyTheTestedCommits() {
    int first = enqueueReview(fixture.replica, "one", "merge");
    String firstId = awaitQueueCommit(first, "one");
    int second = enqueueReview(fixture.primary, "two", "squash");
    String secondId = awaitQueueCommit(second, "one", "two");
    int third = enqueueReview(fixture.replica, "three", "rebase");
    String thirdId = awaitQueueCommit(third, "one", "three", "two");

    assertRefused(
        fixture.tryMerge(fixture.replica, third, Map.of()), 405, "number 3 in the merge queue");
    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/heads/" + QUEUE_PREFIX + "x").stderr())
        .contains("only the merge queue");
    reportStatus(fixture.primary, thirdId, "failure");
    reportStatus(fixture.replica, secondId, "failure");
    reportStatus(fixture.replica, firstId, "success");

    String rebuiltId = awaitQueueCommit(third, "one", "three");
    assertThat(fixture.git.resolveRevision("origin/main")).isEqualTo(firstId);
    fixture.awaitText(
        second, "attention", "in the merge queue, the required status ci reports failure");
    reportStatus(fixture.primary, rebuiltId, "success");
    awaitEmptyQueue(rebuiltId);
  }

  @Test
  void entryIsRebuiltWhenItsParentsSquashChangesItsDiff() {
    int parent = enqueueReview(fixture.replica, "one", "squash");
    String parentId = awaitQueueCommit(parent, "one");
    fixture.git.run("switch", "--create", "bangalore/child");
    fixture.git.run("rm", "one");
    String headId = fixture.git.commitFile("two", "text", "Replace one");
    int child =
        fixture
            .push(
                fixture.replica, "-o", "review.create", "-o", "review.target=bangalore/one", "HEAD")
            .getFirst();
    reportStatus(fixture.replica, headId, "success");
    RestClient api = fixture.replica.api(fixture.asha);
    api.patch(fixture.formatPullPath(child, ""), Map.of("base", "main"));
    api.put(fixture.formatReviewPath(child, "/auto-merge"), Map.of("merge_method", "squash"));
    reportStatus(fixture.replica, awaitQueueCommit(child, "one", "two"), "success");

    reportStatus(fixture.replica, parentId, "success");

    String rebuiltId = awaitQueueCommit(child, "two");
    reportStatus(fixture.replica, rebuiltId, "success");
    awaitEmptyQueue(rebuiltId);
  }

  @Test
  void upToDateRebaseKeepsItsCommitAndStaysInTheQueueDuringItsBuild() {
    String firstId = awaitQueueCommit(enqueueReview(fixture.replica, "one", "merge"), "one");
    // The first entry delays the merge until CI has reported `pending` for the second.
    fixture.git.run("switch", "--create", "bangalore/two", firstId);
    String headId = fixture.git.commitFile("two", "text", "Add two");
    int number = fixture.push(fixture.replica, "-o", "review.create", "HEAD").getFirst();
    reportStatus(fixture.replica, headId, "success");
    fixture
        .replica
        .api(fixture.asha)
        .put(fixture.formatReviewPath(number, "/auto-merge"), Map.of("merge_method", "rebase"));
    assertThat(awaitQueueCommit(number, "one", "two")).isEqualTo(headId);

    reportStatus(fixture.replica, headId, "pending");
    reportStatus(fixture.replica, firstId, "success");

    fixture.awaitText(number, "blockers", "the merge queue is testing " + headId.substring(0, 7));
    reportStatus(fixture.replica, headId, "success");
    awaitEmptyQueue(headId);
  }

  @Test
  void replicasWebhookAnnouncesTheQueueBranch() throws IOException {
    try (WebhookReceiver ci = new WebhookReceiver()) {
      fixture
          .replica
          .api(fixture.asha)
          .post(
              fixture.project.apiPath("/hooks"),
              Map.of("config", Map.of("url", ci.getUrl(), "secret", "secret")));
      int number = enqueueReview(fixture.replica, "one", "merge");
      String commitId = awaitQueueCommit(number, "one");
      String ref =
          "refs/heads/%spr-%d-%s"
              .formatted(QUEUE_PREFIX, number, fixture.git.resolveRevision("main"));

      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(ci.listPushedIds(ref)).containsExactly(commitId));
    }
  }

  @Test
  void rebuildsAfterAPushToTheTargetAndDropsRevisedAndConflictingReviews() {
    int revised = enqueueReview(fixture.replica, "one", "merge");
    String outdatedId = awaitQueueCommit(revised, "one");
    fixture.advanceMain("direct", "text");
    reportStatus(fixture.replica, outdatedId, "success");
    assertThat(awaitQueueCommit(revised, "direct", "one")).isNotEqualTo(outdatedId);
    fixture.git.commitFile("one", "revised", "Revise");
    fixture.push(fixture.replica, "HEAD");
    awaitEmptyQueue(fixture.git.resolveRevision("main"));

    String winnerId =
        awaitQueueCommit(enqueueReview(fixture.replica, "two", "merge"), "direct", "two");
    int conflicting = enqueueReview(fixture.primary, "two", "merge");
    reportStatus(fixture.replica, winnerId, "success");

    fixture.awaitText(conflicting, "attention", "conflict");
    awaitEmptyQueue(winnerId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"frankfurt", "bangalore"})
  void entryLeavesTheQueueDuringCutAndReturnsWithTheLink(String ownerName) {
    TestSite owner = fixture.cluster.site(ownerName);
    int number = enqueueReview(owner, "one", "merge");
    String firstId = awaitQueueCommit(number, "one");
    fixture.cluster.cutLinkAndAwaitDetection();
    reportStatus(owner, firstId, "success");
    fixture.git.run(
        "remote", "set-url", "origin", fixture.primary.remoteUrl(fixture.asha, fixture.project));

    awaitEmptyQueue(fixture.git.resolveRevision("main"));
    fixture.advanceMain("two", "direct");
    fixture.cluster.healLink();

    String rebuiltId = awaitQueueCommit(number, "one", "two");
    reportStatus(fixture.primary, rebuiltId, "success");
    awaitEmptyQueue(rebuiltId);
  }

  @Test
  void entryOfRevokedTokenDoesNotMerge() {
    int number = fixture.openReview(fixture.primary, "one", "one", "text");
    reportStatus(fixture.primary, fixture.git.resolveRevision("HEAD"), "success");
    fixture.primary.api(fixture.chen).put(fixture.formatReviewPath(number, "/auto-merge"), null);
    String commitId = awaitQueueCommit(number, "one");

    fixture.revokeTokens(fixture.chen);
    fixture.cluster.awaitConvergence();
    reportStatus(fixture.primary, commitId, "success");

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> fixture.getReview(number, "").path("auto_merges").isEmpty());
    assertThat(fixture.getReview(number, "").path("state").asText()).isEqualTo("open");
    awaitEmptyQueue(fixture.git.resolveRevision("main"));
  }

  /** Opens a review that adds {@code file} and has passed CI by itself. */
  private int enqueueReview(TestSite site, String file, String method) {
    int number = fixture.openReview(site, file, file, site.name());
    reportStatus(site, fixture.git.resolveRevision("HEAD"), "success");
    site.api(fixture.asha)
        .put(fixture.formatReviewPath(number, "/auto-merge"), Map.of("merge_method", method));
    return number;
  }

  private void reportStatus(TestSite site, String commitId, String state) {
    site.api(fixture.ben)
        .post(
            fixture.project.apiPath("/statuses/" + commitId),
            Map.of("context", "ci", "state", state));
  }

  /** Fetches as CI does, until the review's queue branch adds exactly {@code expectedFiles}. */
  private String awaitQueueCommit(int number, String... expectedFiles) {
    String glob = "--glob=refs/remotes/origin/%spr-%d-*".formatted(QUEUE_PREFIX, number);
    String expected = "app.txt\n" + String.join("\n", expectedFiles);
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              fixture.git.run("fetch", "--prune", "origin");
              return fixture
                  .git
                  .run("rev-parse", glob)
                  .stdout()
                  .lines()
                  .filter(id ->
                      fixture
                          .git
                          .run("ls-tree", "--name-only", id)
                          .stdout()
                          .strip()
                          .equals(expected))
                  .findFirst();
            },
            Optional::isPresent)
        .orElseThrow();
  }

  private void awaitEmptyQueue(String expectedTipId) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(
                    Maps.filterKeys(
                        fixture.git.listRemoteRefs("origin"), name -> name.contains("/main")))
                .isEqualTo(Map.of("refs/heads/main", expectedTipId)));
  }
}
