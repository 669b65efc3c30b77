package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReviewThroughCutTest {
  private final ReviewFixture fixture;
  private final TestSite primary;
  private final TestSite replica;
  private final RestClient ben;

  ReviewThroughCutTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    primary = fixture.primary;
    replica = fixture.replica;
    ben = replica.api(fixture.ben);
  }

  @Test
  void reviewingContinuesMergesAreRefusedAndConversationsConverge() {
    int remote = fixture.openReview(primary, "remote", "a.txt", "a\n");
    int local = fixture.openReview(replica, "local", "b.txt", "b\n");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();

    fixture.commentOnLine(replica, remote, 1, "From Bangalore");
    fixture.commentOnLine(primary, remote, 1, "From Frankfurt");
    fixture.approveReview(replica, fixture.ben, local);
    Map<String, ?> vote =
        Map.of(
            "event",
            "APPROVE",
            "body",
            "Good",
            "comments",
            List.of(Map.of("path", "a.txt", "line", 1, "body", "With the vote")));
    assertThat(ben.post(fixture.formatPullPath(remote, "/reviews"), vote).path("state").asText())
        .isEqualTo("APPROVED");
    assertThat(listValues(fixture.getReview(remote, "/threads"), "/comments/0/final"))
        .containsExactly("false", "false");
    assertRefused(fixture.tryMerge(replica, local, Map.of()), 503, "site_disconnected");
    assertRefused(fixture.tryMerge(primary, local, Map.of()), 503, "site_disconnected");
    int ownedByPrimary = fixture.openReview(primary, "own", "c.txt", "c\n");
    fixture.approveReview(primary, fixture.ben, ownedByPrimary);
    assertRefused(fixture.tryMerge(primary, ownedByPrimary, Map.of()), 503, "site_disconnected");

    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    assertThat(fixture.getReview(local, "").path("state").asText()).isEqualTo("open");
    fixture.tryMerge(replica, local, Map.of()).requireSuccess();
    fixture.tryMerge(primary, ownedByPrimary, Map.of()).requireSuccess();
    fixture.cluster.awaitConvergence();

    JsonNode threads = fixture.getReview(remote, "/threads");
    assertThat(listValues(threads, "/comments/0/body"))
        .containsExactly("From Bangalore", "From Frankfurt", "With the vote");
    assertThat(primary.api(fixture.ben).get(fixture.formatReviewPath(remote, "/threads")))
        .isEqualTo(threads);
  }

  @Test
  void mergeWhenReadyIsEvaluatedAfreshAfterTheCut() {
    int objected = openApprovedReview(primary, "objected");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    int conflicting = openApprovedReview(replica, "conflicting");
    int canceled = openApprovedReview(replica, "canceled");
    int superseded = openApprovedReview(replica, "superseded");
    int ready = openApprovedReview(replica, "ready");
    for (int number : List.of(objected, conflicting, canceled, superseded, ready)) {
      assertThat(
              ben.put(fixture.formatReviewPath(number, "/auto-merge"), null).path("state").asText())
          .isEqualTo("open");
    }
    ben.delete(fixture.formatReviewPath(canceled, "/auto-merge"));
    fixture.git.run("switch", "bangalore/superseded");
    fixture.git.run("commit", "--amend", "--message", "Reworded");
    fixture.push(replica, "HEAD");
    primary
        .api(fixture.chen)
        .post(fixture.formatPullPath(objected, "/reviews"), Map.of("event", "REQUEST_CHANGES"));
    fixture.git.run("switch", "main");
    fixture.git.commitFile("conflicting", "other\n", "Conflict");
    fixture.push(primary, "main");

    fixture.cluster.healLink();

    awaitMerged(ready);
    await()
        .atMost(ClusterClient.TIMEOUT)
        .until(() -> fixture.getReview(conflicting, "").path("auto_merges").isEmpty());
    assertThat(fixture.getReview(conflicting, "").path("attention").toString())
        .contains("merge when ready failed");
    assertThat(fixture.getReview(objected, "").path("state").asText()).isEqualTo("open");
    fixture.approveReview(primary, fixture.chen, objected);
    awaitMerged(objected);
    assertThat(fixture.fetchAndRun("ls-tree", "--name-only", "origin/main"))
        .isEqualTo("app.txt\nconflicting\nobjected\nready\n");
  }

  @Test
  void cancellationIsAcknowledgedOnlyIfItPreventsTheMerge() {
    int inFlight = openApprovedReview(replica, "in-flight");
    int unseen = openApprovedReview(primary, "unseen");
    int ready = openApprovedReview(primary, "ready");
    String inFlightPath = fixture.formatReviewPath(inFlight, "/auto-merge");
    fixture.cluster.awaitConvergence();

    fixture.cluster.cutLinkOneWay(primary, replica);
    ben.put(inFlightPath, null);
    await()
        .atMost(ClusterClient.TIMEOUT)
        .until(() -> !ben.get("/api/legate/v1/status").findPath("connected").asBoolean());
    fixture.cluster.cutLinkAndAwaitDetection();
    int status = ben.send("DELETE", inFlightPath, null).status();
    ben.put(fixture.formatReviewPath(unseen, "/auto-merge"), null);
    ben.put(fixture.formatReviewPath(ready, "/auto-merge"), null);
    primary.api(fixture.ben).delete(fixture.formatReviewPath(unseen, "/auto-merge"));
    fixture.cluster.healLink();

    awaitMerged(ready);
    fixture.cluster.awaitConvergence();
    assertCanceled(unseen);
    // On a slow machine the cut is detected before the merge is submitted.
    if (status == 204) {
      assertCanceled(inFlight);
    } else {
      assertThat(status).isEqualTo(503);
      awaitMerged(inFlight);
    }
    assertRefused(
        ben.send("DELETE", fixture.formatReviewPath(ready, "/auto-merge"), null), 422, "is merged");
  }

  @Test
  void repeatedCancellationLeavesALaterRequestActive() {
    int number = fixture.openReview(primary, "work", "a.txt", "a\n");
    String path = fixture.formatReviewPath(number, "/auto-merge");
    Map<String, String> headers = Map.of("Idempotency-Key", "cancel");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();

    for (int expectedCount = 0; expectedCount < 2; expectedCount++) {
      ben.put(path, null);
      assertThat(ben.send("DELETE", path, null, headers).status()).isEqualTo(504);
      assertThat(fixture.getReview(number, "").required("auto_merges")).hasSize(expectedCount);
    }
  }

  @Test
  void cancellationThatIsRepeatedAfterTheCutEndsOnlyEarlierRequests() {
    int number = fixture.openReview(primary, "work", "a.txt", "a\n");
    String path = fixture.formatReviewPath(number, "/auto-merge");
    Map<String, String> firstKey = Map.of("Idempotency-Key", "first");
    Map<String, String> secondKey = Map.of("Idempotency-Key", "second");
    primary.api(fixture.ben).put(path, null);
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    for (Map<String, String> headers : List.of(firstKey, secondKey)) {
      ben.put(path, null);
      assertThat(ben.send("DELETE", path, null, headers).status()).isEqualTo(504);
    }
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    assertThat(ben.send("DELETE", path, null, firstKey).status()).isEqualTo(204);
    assertThat(fixture.getReview(number, "").required("auto_merges")).isEmpty();

    replica.api(fixture.chen).put(path, null);

    assertRefused(ben.send("DELETE", path, null, secondKey), 504, "a later request");
    assertThat(ben.send("DELETE", path, null, firstKey).status()).isEqualTo(204);
    assertThat(fixture.getReview(number, "").required("auto_merges")).hasSize(1);
  }

  @Test
  void cancellationIsNotAcknowledgedWhileTheOwnerMayHaveAnotherRequest() {
    int number = fixture.openReview(primary, "work", "a.txt", "a\n");
    String path = fixture.formatReviewPath(number, "/auto-merge");
    Map<String, String> headers = Map.of("Idempotency-Key", "cancel");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    primary.api(fixture.chen).put(path, null);
    ben.put(path, null);

    assertRefused(ben.send("DELETE", path, null, headers), 504, "another site's request");
    assertThat(fixture.getReview(number, "").required("auto_merges")).isEmpty();
    assertThat(ben.send("DELETE", path, null, headers).status()).isEqualTo(504);

    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    assertThat(fixture.getReview(number, "").path("auto_merges")).hasSize(1);
    ben.send("DELETE", path, null, headers).requireSuccess();
    assertCanceled(number);
  }

  @Test
  void replicaMergesIntoItsOwnBranchAndUploadsDuplicatesDuringACut() {
    fixture.push(replica, "main:refs/heads/bangalore/integration");
    fixture.git.commitFile("a.txt", "a\n", "First\n\nChange-Id: Ia");
    int original = fixture.push(primary, "HEAD:refs/for/main").getFirst();
    fixture.cluster.awaitConvergence();
    int fromPrimary = fixture.push(primary, "HEAD:refs/for/bangalore/integration").getFirst();
    fixture.tryMerge(primary, fromPrimary, Map.of()).requireSuccess();
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();

    fixture.git.commitFile("b.txt", "b\n", "Second");
    fixture
        .tryMerge(
            replica,
            fixture.push(replica, "HEAD:refs/for/bangalore/integration").getFirst(),
            Map.of())
        .requireSuccess();
    fixture.git.run("reset", "--hard", "HEAD~");
    fixture.git.run("commit", "--amend", "--message", "Reworded\n\nChange-Id: Ia");

    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").requireSuccess().stderr())
        .contains("duplicate of #" + original);
    assertThat(fixture.getReview(original, "").path("duplicates")).hasSize(1);
  }

  private int openApprovedReview(TestSite site, String name) {
    int number = fixture.openReview(site, name, name, "text\n");
    fixture.approveReview(site, fixture.ben, number);
    return number;
  }

  private void assertCanceled(int number) {
    JsonNode review = fixture.getReview(number, "");
    assertThat(review.path("state").asText()).isEqualTo("open");
    assertThat(review.path("auto_merges")).isEmpty();
  }

  private void awaitMerged(int number) {
    await()
        .atMost(ClusterClient.TIMEOUT)
        .until(() -> fixture.getReview(number, "").path("state").asText().equals("merged"));
  }
}
