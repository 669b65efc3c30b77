package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusOrderTest {
  private final TestCluster cluster = TestCluster.shared();
  private final ReviewFixture fixture;

  StatusOrderTest(@TempDir Path directory) {
    fixture = new ReviewFixture(cluster, directory);
    fixture.protectMain(Map.of("required_status_checks", Map.of("contexts", List.of("ci"))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"frankfurt", "bangalore"})
  void mergeReceivesFailureFromBehindBacklog(String owner) {
    int number = openPassingReview(cluster.site(owner));
    createBacklog();
    reportStatus("failure");
    startSlowDrain();

    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "ci reports failure");
  }

  @Test
  void mergeReceivesFailureWithoutDeliveringItsOwnBacklog() {
    fixture.protectMain(Map.of("required_status_checks", Map.of("contexts", List.of("lint"))));
    int number = openPassingReview(fixture.primary);
    createBacklog();
    reportStatus("failure");
    byte[] content = new byte[40 << 20];
    new Random(1).nextBytes(content);
    fixture.git.run("switch", "main");
    String largeId = fixture.git.commitFile("large", content, "Add a large file");
    fixture.push(fixture.primary, "main");
    // The replica gets this rule only after the large commit.
    fixture
        .primary
        .api(fixture.asha)
        .put(
            fixture.project.apiPath("/branches/main/protection"),
            Map.of("required_status_checks", Map.of("contexts", List.of("ci"))));
    startSlowDrain();

    RestResponse response = fixture.tryMerge(fixture.primary, number, Map.of());

    assertThat(
            fixture
                .replica
                .api(fixture.asha)
                .isAvailable(fixture.project.apiPath("/commits/" + largeId)))
        .as("the replica has the backlog")
        .isFalse();
    assertRefused(response, 405, "ci reports failure");
  }

  @Test
  void mergeDuringCutWaitsForFailureAtReplica() {
    int number = openPassingReview(fixture.primary);
    cluster.cutLinkAndAwaitDetection();
    reportStatus("failure");

    assertRefused(
        fixture.tryMerge(fixture.primary, number, Map.of()),
        503,
        "bangalore, which is disconnected");
    fixture.primary.api(fixture.ben).put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    cluster.healLink();
    cluster.awaitConvergence();

    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "ci reports failure");
    reportStatus("success");
    fixture.awaitText(number, "state", "merged");
  }

  @Test
  void mergeIsRefusedBeforeCutIsDetected() {
    int number = openPassingReview(fixture.primary);
    cluster.cutLink();

    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 503, "bangalore");
  }

  @Test
  void allowedMergeDuringCutIsFlaggedAfterwards() {
    allowDisconnectedMerges();
    assertMergeDuringCutIsFlagged();
  }

  @Test
  void mergeWhenReadyReceivesVetoThatReplacedQueuedApproval() {
    assertReplacedApprovalDoesNotMerge();
  }

  @Test
  void allowedMergeWhenReadyReceivesVetoThatReplacedQueuedApproval() {
    allowDisconnectedMerges();
    assertReplacedApprovalDoesNotMerge();
  }

  private void allowDisconnectedMerges() {
    fixture
        .primary
        .api(fixture.asha)
        .put(fixture.project.legateApiPath("/disconnected-merges"), Map.of("allowed", true));
  }

  private void assertReplacedApprovalDoesNotMerge() {
    fixture.protectMain(
        Map.of("required_pull_request_reviews", Map.of("required_approving_review_count", 1)));
    int number = fixture.openReview(fixture.primary, "login", "a.txt", "a\n");
    fixture
        .primary
        .api(fixture.asha)
        .put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    voteAtReplica(number, "APPROVE");
    createBacklog();
    voteAtReplica(number, "REQUEST_CHANGES");

    startSlowDrain();
    cluster.awaitConvergence();

    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "requested changes");
  }

  private void voteAtReplica(int number, String event) {
    fixture
        .replica
        .api(fixture.ben)
        .post(
            fixture.formatReviewPath(number, "/draft/publish"),
            Map.of("event", event, "body", event));
  }

  private void assertMergeDuringCutIsFlagged() {
    int number = openPassingReview(fixture.primary);
    cluster.cutLinkAndAwaitDetection();
    reportStatus("failure");

    fixture.tryMerge(fixture.primary, number, Map.of()).requireSuccess();
    cluster.healLink();

    RestClient api = fixture.primary.api(fixture.asha);
    JsonNode entries =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> api.get(fixture.project.legateApiPath("/audit-log?flagged=true")),
                list -> !list.isEmpty());
    assertThat(entries.at("/0/flags/0").asText()).isEqualTo("status_missed");
    assertThat(entries.at("/0/events/0/number").asInt()).isEqualTo(number);
    assertThat(
            WebSession.signIn(fixture.primary.url(), fixture.asha.token())
                .get("/" + fixture.project.fullName() + "/pull/" + number)
                .body())
        .contains("the merge missed a failure at bangalore");
  }

  @Test
  void statusNeverPrecedesItsCommit() {
    String knownId = fixture.git.resolveRevision("HEAD");
    createBacklog();
    String pendingId = fixture.git.commitFile("a.txt", "a\n", "Add a file");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/small");
    startSlowDrain();

    String pendingRunPath = createCheckRun(pendingId);
    String laterRunPath = createCheckRun(knownId);

    RestClient api = fixture.primary.api(fixture.asha);
    await().atMost(TestCluster.TIMEOUT).until(() -> api.isAvailable(laterRunPath));
    assertThat(
            api.isAvailable(pendingRunPath)
                && !api.isAvailable(fixture.project.apiPath("/commits/" + pendingId)))
        .as("the run precedes its commit")
        .isFalse();
  }

  @Test
  void reviewOfAPushThatOvertookTheBacklogHasItsContributor() {
    createBacklog();
    startSlowDrain();
    String headId = fixture.git.commitFile("a.txt", "a\n", "Add a file");
    fixture.git.run(
        "push",
        fixture.replica.remoteUrl(fixture.ben, fixture.project),
        "HEAD:refs/heads/bangalore/small");
    RestClient api = fixture.primary.api(fixture.asha);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> api.isAvailable(fixture.project.apiPath("/commits/" + headId)));

    int number =
        api.post(
                fixture.project.apiPath("/pulls"),
                Map.of("title", "Small", "head", "bangalore/small", "base", "main"))
            .path("number")
            .asInt();

    assertThat(fixture.getReview(number, "/revisions").at("/0/contributors/0").asText())
        .isEqualTo(fixture.ben.login());
  }

  private String createCheckRun(String commitId) {
    String path = fixture.project.apiPath("/check-runs");
    JsonNode run =
        fixture.replica.api(fixture.chen).post(path, Map.of("name", "ci", "head_sha", commitId));
    return path + "/" + run.path("id").asLong();
  }

  private void createBacklog() {
    cluster.cutLinkAndAwaitDetection();
    new TrackedBranch(fixture.asha, fixture.project, "bangalore/large")
        .tryPush(fixture.replica, 12 << 20)
        .requireAcknowledged();
  }

  private void startSlowDrain() {
    cluster.setBandwidth(4_000_000);
    cluster.healLink();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            fixture.primary.nodes().stream()
                .allMatch(node -> cluster.sumMetric(node, "legate_link_connected") == 1));
  }

  private int openPassingReview(TestSite owner) {
    int number = fixture.openReview(owner, "login", "a.txt", "a\n");
    fixture.approveReview(owner, fixture.ben, number);
    cluster.awaitConvergence();
    reportStatus("success");
    cluster.awaitConvergence();
    return number;
  }

  private void reportStatus(String state) {
    fixture
        .replica
        .api(fixture.chen)
        .post(
            fixture.project.apiPath("/statuses/" + fixture.git.resolveRevision("HEAD")),
            Map.of("context", "ci", "state", state));
  }
}
