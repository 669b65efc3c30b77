package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An entry that cannot merge leaves its queue to the entries behind it. */
class MergeQueueFailureTest {
  private ReviewFixture fixture;
  private TestSite replica;
  private StockGit git;
  private RestClient api;

  @Test
  void entriesWithoutAResultTimeOutInTurn(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("federation.mergeQueueTimeout", "5s")
            .start()) {
      createProject(cluster, directory);
      int silent = enqueueReview("silent");
      int next = enqueueReview("next");

      // No request writes anything from here on, so only the timer can end the entries.
      fixture.awaitText(silent, "attention", "did not pass within");
      fixture.awaitText(next, "attention", "did not pass within");

      assertThat(fixture.fetchAndRun("rev-parse", "origin/main"))
          .isEqualTo(git.run("rev-parse", "main").stdout());
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(git.listRemoteRefs("origin").keySet())
                  .noneMatch(name -> name.contains("gh-readonly-queue")));
    }
  }

  @Test
  void deployKeysRequestDoesNotStopTheQueue(@TempDir Path directory, @TempDir Path keyDirectory)
      throws IOException {
    createProject(TestCluster.shared(), directory);
    Path key = keyDirectory.resolve("key");
    git.runInShell("ssh-keygen -q -t ed25519 -N '' -f " + key).requireSuccess();
    api.post(
        fixture.project.apiPath("/keys"),
        Map.of("key", Files.readString(keyDirectory.resolve("key.pub"))));
    git.run("switch", "--create", "bangalore/bot");
    git.commitFile("bot.txt", "bot\n", "Update dependencies");
    git.run(
        "-c",
        "core.sshCommand=ssh -F none -o IdentitiesOnly=yes -o IdentityAgent=none -o StrictHostKeyChecking=accept-new -o UserKnownHostsFile=%s.hosts -i %s"
            .formatted(key, key),
        "push",
        replica.nodes().getFirst().sshRemoteUrl(fixture.project),
        "-o",
        "review.create",
        "-o",
        "review.auto_merge",
        "HEAD");
    reportSuccess(git.resolveRevision("HEAD"));
    int botNumber = api.get(fixture.project.apiPath("/pulls")).at("/0/number").asInt();

    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(fixture.getReview(botNumber, "/events").toString())
                .contains("needs write permission"));
    int number = enqueueReview("work");
    reportSuccess(awaitQueueCommit(number));
    fixture.awaitText(number, "state", "merged");
  }

  private void createProject(TestCluster cluster, Path directory) {
    fixture = new ReviewFixture(cluster, directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
    fixture.protectMain(
        Map.of("merge_queue", true, "required_status_checks", Map.of("contexts", List.of("ci"))));
  }

  private int enqueueReview(String name) {
    int number = fixture.openReview(replica, name, name + ".txt", "text\n");
    reportSuccess(git.resolveRevision("HEAD"));
    api.put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    return number;
  }

  /** Waits until the review is first in the queue. */
  private String awaitQueueCommit(int number) {
    String path =
        fixture.project.apiPath(
            "/git/matching-refs/heads/gh-readonly-queue/main/pr-%d-%s"
                .formatted(number, git.resolveRevision("main")));
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> api.get(path), refs -> !refs.isEmpty())
        .at("/0/object/sha")
        .asText();
  }

  private void reportSuccess(String commitId) {
    replica
        .api(fixture.chen)
        .post(
            fixture.project.apiPath("/statuses/" + commitId),
            Map.of("context", "ci", "state", "success"));
  }
}
