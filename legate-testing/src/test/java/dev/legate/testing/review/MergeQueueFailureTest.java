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
  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  MergeQueueFailureTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
  }

  @Test
  void deployKeysRequestDoesNotStopTheQueue(@TempDir Path keyDirectory) throws IOException {
    fixture.protectMain(
        Map.of("merge_queue", true, "required_status_checks", Map.of("contexts", List.of("ci"))));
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
