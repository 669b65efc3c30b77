package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests in the first seconds of a cut, before either site has noticed it. */
class LeasePlacementTest {
  private static final String BRANCH = "bangalore/work";

  private final ReviewFixture fixture;
  private final String personalScope;
  private final int number;

  LeasePlacementTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    personalScope = fixture.asha.login();
    number = fixture.openReview(fixture.replica, "work", "a.txt", "a\n");
    fixture.approveReview(fixture.replica, fixture.ben, number);
    awaitReplicaOwnership(personalScope);
    fixture.cluster.awaitConvergence();
  }

  @Test
  void refusedRequestsAtThePrimaryMoveNoLease() {
    List<String> scopes = List.of(BRANCH, personalScope, "unused");
    List<JsonNode> expectedLeases = scopes.stream().map(this::explainLease).toList();
    List<Supplier<RestResponse>> requests =
        List.of(
            () -> tryChangeLease("recall", Map.of("scope", BRANCH)),
            () -> tryChangeLease("grant", Map.of("scope", "unused", "site", "bangalore")),
            () -> tryChangeLease("pin", Map.of("scope", BRANCH, "site", "frankfurt")),
            () -> tryChangeProtection("PUT"),
            () -> fixture.tryMerge(fixture.primary, number, Map.of()));

    fixture.cluster.cutLink();
    List<RestResponse> responses =
        requests.stream().gather(Gatherers.mapConcurrent(requests.size(), Supplier::get)).toList();
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    assertThat(responses).allSatisfy(response -> assertRefused(response, 503, "disconnected"));
    assertThat(scopes.stream().map(this::explainLease)).isEqualTo(expectedLeases);
    assertThat(getReviewOwner()).isEqualTo("bangalore");
  }

  @Test
  void branchStaysWritableAfterAnUnansweredMergeAtTheReplica() {
    JsonNode expectedLease = explainLease(BRANCH);

    fixture.cluster.cutLink();
    RestResponse merge = fixture.tryMerge(fixture.replica, number, Map.of("delete_branch", true));
    String tipId = fixture.git.commitFile("b.txt", "b\n", "Continue");
    String output = fixture.tryPush(fixture.replica, "HEAD").requireSuccess().stderr();
    fixture.cluster.healLink();
    waitUntil("the review's return", () -> getReviewOwner().equals("bangalore"));

    // On a slow machine the cut is detected first, and the merge is refused.
    assertThat(merge.status()).isIn(503, 504);
    if (merge.status() == 504) {
      assertThat(output).contains("not part of the pending merge");
    }
    JsonNode pull = fixture.replica.api(fixture.asha).get(fixture.formatPullPath(number, ""));
    assertThat(pull.at("/head/sha").asText().equals(tipId))
        .isNotEqualTo(pull.path("merged").asBoolean());
    assertThat(fixture.git.listRemoteRefs("origin")).containsEntry("refs/heads/" + BRANCH, tipId);
    assertThat(explainLease(BRANCH)).isEqualTo(expectedLease);
  }

  @Test
  void mergeWhenReadyKeepsTheReviewAtItsSiteUntilTheLinkReturns() {
    fixture.cluster.cutLink();
    fixture.replica.api(fixture.ben).put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    fixture.cluster.cutLinkAndAwaitDetection();

    fixture.approveReview(fixture.replica, fixture.chen, number);
    assertThat(getReviewOwner()).isEqualTo("bangalore");
    fixture.cluster.healLink();
    waitUntil(
        "the merge", () -> fixture.getReview(number, "").path("state").asText().equals("merged"));
  }

  @Test
  void mergeAtThePrimaryDeletesTheReplicasBranchWithoutItsLease() {
    long expectedEpoch = explainLease(BRANCH).path("epoch").asLong();

    fixture.tryMerge(fixture.primary, number, Map.of("delete_branch", true)).requireSuccess();

    assertThat(fixture.git.listRemoteRefs(fixture.primary.remoteUrl(fixture.asha, fixture.project)))
        .doesNotContainKey("refs/heads/" + BRANCH);
    assertThat(explainLease(BRANCH).path("epoch").asLong()).isEqualTo(expectedEpoch);
  }

  @Test
  void deletingAProtectionRuleReturnsItsScopes() {
    fixture.push(fixture.replica, "HEAD:refs/heads/topic");
    tryChangeProtection("PUT").requireSuccess();
    assertThat(explainLease(personalScope).path("site").asText()).isEqualTo("frankfurt");

    tryChangeProtection("DELETE").requireSuccess();

    awaitReplicaOwnership(personalScope);
    awaitReplicaOwnership("topic");
  }

  private RestResponse tryChangeLease(String action, Map<String, String> body) {
    return fixture
        .primary
        .api(fixture.asha)
        .send("POST", fixture.project.legateApiPath("/leases/" + action), body);
  }

  private RestResponse tryChangeProtection(String method) {
    return fixture
        .primary
        .api(fixture.asha)
        .send(method, fixture.project.apiPath("/branches/*/protection"), Map.of());
  }

  private JsonNode explainLease(String scope) {
    return fixture
        .replica
        .api(fixture.asha)
        .get(fixture.project.legateApiPath("/leases/explain?scope=" + scope));
  }

  private void awaitReplicaOwnership(String scope) {
    waitUntil(
        "the lease of " + scope,
        () -> explainLease(scope).path("site").asText().equals("bangalore"));
  }

  private String getReviewOwner() {
    return fixture.getReview(number, "").path("owner_site").asText();
  }
}
