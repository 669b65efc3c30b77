package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteThroughCutTest {
  private final ReviewFixture fixture;

  VoteThroughCutTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
  }

  @Test
  void votesOnThePrimarysReviewsApplyWhenTheLinkReturns() {
    int approved = openReview("approved");
    int vetoed = openReview("vetoed");
    int closed = openReview("closed");
    int revised = openReview("revised");
    fixture.approveReview(fixture.primary, fixture.chen, vetoed);
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();

    for (int number : List.of(approved, vetoed, closed, revised)) {
      voteAtReplica(number == vetoed ? "request-changes" : "approve", number);
      fixture
          .replica
          .api(fixture.asha)
          .put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    }
    fixture
        .primary
        .api(fixture.asha)
        .patch(fixture.formatPullPath(closed, ""), Map.of("state", "closed"));
    fixture.git.commitFile("revised", "unread\n", "Revise");
    fixture.push(fixture.primary, "HEAD");
    fixture.cluster.healLink();

    fixture.awaitText(approved, "state", "merged");
    fixture.awaitText(closed, "attention", "your vote arrived after the review was closed");
    fixture.awaitText(revised, "attention", "your vote is for revision 1");
    assertRefused(fixture.tryMerge(fixture.replica, vetoed, Map.of()), 405, "requested changes");
    assertRefused(fixture.tryMerge(fixture.replica, revised, Map.of()), 405, "0 of 1");
  }

  @Test
  void secondVoteKeepsEarlierSummariesAndPendingReview() {
    int number = openReviewAndCutLink();
    voteAtReplica(fixture.ben, number, "REQUEST_CHANGES", "This drops a table");
    voteAtReplica(fixture.chen, number, "APPROVE", "First remark");
    voteAtReplica(fixture.chen, number, "APPROVE", "Second remark");
    RestClient api = fixture.replica.api(fixture.ben);
    String votesPath = fixture.formatPullPath(number, "/reviews");
    api.post(votesPath, Map.of("body", "A pending summary"));

    api.post(votesPath, Map.of("event", "REQUEST_CHANGES", "body", "Also a typo"));

    assertThat(api.get(fixture.formatReviewPath(number, "/draft")).path("body").asText())
        .isEqualTo("A pending summary");
    healLink();
    assertThat(listSummaries(number, "/body"))
        .containsExactly("This drops a table", "First remark", "Second remark", "Also a typo");
    assertVetoed(number);
  }

  @Test
  void replicaApprovalKeepsLaterVetoAtOwner() {
    int number = openReviewAndCutLink();
    voteAtReplica(fixture.ben, number, "APPROVE", "Earlier");
    requestChanges(number);

    healLink();

    awaitSummaryCount(number, 2);
    assertVetoed(number);
  }

  @Test
  void repeatOfReplicaVoteHasNoEffect() {
    int number = openReviewAndCutLink();
    Map<String, ?> approval = Map.of("event", "APPROVE");
    assertThat(publishWithKey(number, approval).status()).isEqualTo(200);
    healLink();
    requestChanges(number);
    fixture.cluster.awaitConvergence();

    assertThat(publishWithKey(number, approval).status()).isEqualTo(200);

    assertThat(listSummaries(number, "/state")).containsExactly("APPROVED", "CHANGES_REQUESTED");
    assertVetoed(number);
  }

  @Test
  void archivingKeepsReplicaVeto() {
    int number = openReviewAndCutLink();
    voteAtReplica(fixture.ben, number, "REQUEST_CHANGES", "Do not merge");
    RestClient api = fixture.primary.api(fixture.asha);
    api.patch(fixture.project.apiPath(""), Map.of("archived", true));

    healLink();
    waitUntil(
        "the end of the archiving",
        () ->
            api.send("PATCH", fixture.project.apiPath(""), Map.of("archived", false)).status()
                == 200);
    fixture.cluster.awaitConvergence();

    assertThat(listSummaries(number, "/body")).containsExactly("Do not merge");
    assertVetoed(number);
  }

  @Test
  void replicaVoteIsPendingWriteOfItsCredential() {
    int number = openReviewAndCutLink();
    fixture
        .primary
        .api(fixture.cluster.admin())
        .delete("/api/v3/admin/users/" + fixture.ben.login() + "/authorizations");

    voteAtReplica(fixture.ben, number, "APPROVE", "");

    String auditPath = fixture.project.legateApiPath("/audit-log");
    JsonNode entry = fixture.replica.api(fixture.asha).get(auditPath).path(0);
    assertThat(entry.findValuesAsText("action")).contains("review.approved");
    assertThat(entry.path("final").asText()).isEqualTo("false");
    healLink();
    assertThat(
            fixture
                .primary
                .api(fixture.asha)
                .get(auditPath + "?flagged=true")
                .findValuesAsText("action"))
        .containsExactly("review.approved");
  }

  @Test
  void repeatedPublicationKeepsLaterDrafts() {
    int number = openReview("change");
    fixture.cluster.awaitConvergence();
    RestClient api = fixture.replica.api(fixture.ben);
    String draftPath = fixture.formatReviewPath(number, "/draft");
    Map<String, ?> summary = Map.of("event", "COMMENT", "body", "Summary");
    api.post(draftPath + "/comments", Map.of("path", "change", "line", 1, "body", "First"));
    publishWithKey(number, summary).requireSuccess();
    api.post(draftPath + "/comments", Map.of("path", "change", "line", 1, "body", "Second"));
    api.post(fixture.formatPullPath(number, "/reviews"), Map.of("body", "Later summary"));

    publishWithKey(number, summary).requireSuccess();

    assertThat(api.get(draftPath).findValuesAsText("body"))
        .containsExactly("Later summary", "Second");
  }

  @Test
  void vetoInUndetectedCutIsPublishedOnceAndLeavesNoDraft() {
    int number = openReview("change");
    fixture.cluster.awaitConvergence();
    Map<String, ?> veto = Map.of("event", "REQUEST_CHANGES", "body", "No");
    fixture.cluster.cutLinkOneWay(fixture.primary, fixture.replica);

    assertThat(publishWithKey(number, veto).status()).isIn(200, 504);
    fixture.cluster.cutLinkAndAwaitDetection();
    assertThat(publishWithKey(number, veto).status()).isEqualTo(200);
    healLink();
    assertThat(publishWithKey(number, veto).status()).isEqualTo(200);

    RestClient api = fixture.replica.api(fixture.ben);
    assertThat(api.get(fixture.formatReviewPath(number, "/draft")).path("body").asText()).isEmpty();
    assertThat(listSummaries(number, "/body")).containsExactly("No");
  }

  @Test
  void laterApprovalAtOwnerDoesNotReplaceConcurrentVeto() {
    int number = openReviewAndCutLink();
    voteAtReplica(fixture.ben, number, "REQUEST_CHANGES", "Earlier");
    fixture.approveReview(fixture.primary, fixture.ben, number);

    healLink();

    assertThat(listSummaries(number, "/state")).containsExactly("CHANGES_REQUESTED", "DISMISSED");
    assertVetoed(number);
    fixture.awaitText(number, "attention", "you voted differently at two sites");
  }

  @Test
  void targetOwnerHasVetoWhenItIsAcknowledged() {
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/unprotected");
    int number = openReview("change");
    RestClient ownerApi = fixture.primary.api(fixture.asha);
    ownerApi.patch(fixture.formatPullPath(number, ""), Map.of("base", "frankfurt/unprotected"));
    fixture.cluster.awaitConvergence();
    fixture.cluster.setRoundTripTime(Duration.ofSeconds(1));

    voteAtReplica(fixture.ben, number, "REQUEST_CHANGES", "No");

    assertVetoed(number);
  }

  @Test
  void laterOwnerOfTheTargetHasVetoWhenItIsAcknowledged() {
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/unprotected");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/unprotected");
    int number = openReview("change");
    fixture.cluster.awaitConvergence();
    RestClient ownerApi = fixture.primary.api(fixture.asha);
    ownerApi.patch(fixture.formatPullPath(number, ""), Map.of("base", "bangalore/unprotected"));
    fixture.cluster.awaitConvergence();
    fixture.cluster.setRoundTripTime(Duration.ofSeconds(1));

    voteAtReplica(fixture.ben, number, "REQUEST_CHANGES", "No");
    ownerApi.patch(fixture.formatPullPath(number, ""), Map.of("base", "frankfurt/unprotected"));

    assertVetoed(number);
  }

  @Test
  void labelsReviewersAndDismissalWorkOnPrimarysReviewDuringCut() {
    int number = openReview("change");
    String labelsPath = fixture.project.apiPath("/issues/" + number + "/labels");
    String reviewersPath = fixture.formatPullPath(number, "/requested_reviewers");
    RestClient primaryApi = fixture.primary.api(fixture.asha);
    RestClient replicaApi = fixture.replica.api(fixture.asha);
    primaryApi.post(labelsPath, List.of("old"));
    requestChanges(number);
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    String vetoId = listSummaries(number, "/id").getFirst();

    replicaApi.put(labelsPath, List.of("replica"));
    replicaApi.post(reviewersPath, Map.of("reviewers", List.of(fixture.chen.login())));
    replicaApi.put(
        fixture.formatPullPath(number, "/reviews/" + vetoId + "/dismissals"),
        Map.of("message", "Ben is on leave"));
    primaryApi.post(labelsPath, List.of("primary"));
    healLink();

    for (RestClient api : List.of(primaryApi, replicaApi)) {
      assertThat(api.get(labelsPath).findValuesAsText("name"))
          .containsExactly("primary", "replica");
      assertThat(api.get(reviewersPath).findValuesAsText("login")).contains(fixture.chen.login());
      assertThat(
              api.get(fixture.formatReviewPath(number, "/events"))
                  .findValuesAsText("dismissal_message"))
          .containsExactly("Ben is on leave");
    }
    assertThat(listSummaries(number, "/state")).containsExactly("DISMISSED");
  }

  @Test
  void replicaApprovalOutlastsItsTokenButNotItsVotersAccess() {
    int number = openReviewAndCutLink();
    RestClient api = fixture.primary.api(fixture.asha);
    fixture.revokeTokens(fixture.chen);
    voteAtReplica(fixture.chen, number, "APPROVE", "After the revocation");
    healLink();
    awaitSummaryCount(number, 1);

    assertThat(api.get(fixture.project.legateApiPath("/audit-log?flagged=true")).toString())
        .contains("token_revoked", "review.approved");
    assertThat(api.get(fixture.formatReviewPath(number, "")).findValuesAsText("validity"))
        .containsExactly("current");

    api.delete(fixture.project.apiPath("/collaborators/" + fixture.chen.login()));
    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "0 of 1");
  }

  @Test
  void dismissalByRemovedAdministratorUnblocksNoMerge() {
    int number = openReview("change");
    fixture.approveReview(fixture.primary, fixture.chen, number);
    TestUser removed = addAdministrator();
    fixture.cluster.cutLinkAndAwaitDetection();
    removeCollaborator(removed);
    RestClient api = fixture.primary.api(fixture.asha);
    voteAtReplica(fixture.ben, number, "REQUEST_CHANGES", "No");
    api.put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    String dismissalPath = dismissVetoAtReplica(removed, number);

    healLink();

    assertVetoed(number);
    for (RestClient site : List.of(api, fixture.replica.api(fixture.asha))) {
      assertThat(site.get(fixture.formatReviewPath(number, "")).findValuesAsText("validity"))
          .containsExactly("current", "dismissal_revoked");
    }
    assertThat(listSummaries(number, "/state")).containsExactly("APPROVED", "CHANGES_REQUESTED");
    api.put(dismissalPath, Map.of("message", "Confirmed"));
    fixture.awaitText(number, "state", "merged");
  }

  @Test
  void dismissalOutlastsLaterRemovalOfItsAdministrator() {
    int number = openReview("change");
    fixture.approveReview(fixture.primary, fixture.chen, number);
    requestChanges(number);
    TestUser removed = addAdministrator();
    dismissVetoAtReplica(removed, number);

    removeCollaborator(removed);

    fixture.tryMerge(fixture.primary, number, Map.of()).requireSuccess();
  }

  private TestUser addAdministrator() {
    TestUser user = fixture.cluster.createUser("dana");
    fixture
        .primary
        .api(fixture.asha)
        .put(
            fixture.project.apiPath("/collaborators/" + user.login()),
            Map.of("permission", "admin"));
    fixture.cluster.awaitConvergence();
    return user;
  }

  private void removeCollaborator(TestUser user) {
    fixture
        .primary
        .api(fixture.asha)
        .delete(fixture.project.apiPath("/collaborators/" + user.login()));
  }

  /** Dismisses the second vote of the review, and returns the path of that request. */
  @CanIgnoreReturnValue
  private String dismissVetoAtReplica(TestUser user, int number) {
    RestClient api = fixture.replica.api(user);
    String votesPath = fixture.formatPullPath(number, "/reviews");
    String path = votesPath + "/" + api.get(votesPath).at("/1/id") + "/dismissals";
    api.put(path, Map.of("message", "Not needed"));
    return path;
  }

  private int openReviewAndCutLink() {
    int number = openReview("change");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    return number;
  }

  private void healLink() {
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
  }

  private void requestChanges(int number) {
    fixture
        .primary
        .api(fixture.ben)
        .post(fixture.formatPullPath(number, "/reviews"), Map.of("event", "REQUEST_CHANGES"));
  }

  private RestResponse publishWithKey(int number, Map<String, ?> body) {
    return fixture
        .replica
        .api(fixture.ben)
        .send(
            "POST",
            fixture.formatReviewPath(number, "/draft/publish"),
            body,
            Map.of("Idempotency-Key", "publish"));
  }

  private List<String> listSummaries(int number, String jsonPointer) {
    return ReviewFixture.listValues(
        fixture.primary.api(fixture.asha).get(fixture.formatPullPath(number, "/reviews")),
        jsonPointer);
  }

  private void awaitSummaryCount(int number, int expectedCount) {
    waitUntil("the summaries", () -> listSummaries(number, "/id").size() == expectedCount);
  }

  private void assertVetoed(int number) {
    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "requested changes");
  }

  private int openReview(String name) {
    return fixture.openReview(fixture.primary, name, name, "text\n");
  }

  private void voteAtReplica(TestUser user, int number, String event, String body) {
    RestResponse response =
        fixture
            .replica
            .api(user)
            .send(
                "POST",
                fixture.formatReviewPath(number, "/draft/publish"),
                Map.of("event", event, "body", body));
    assertThat(response.status()).as(response.body()).isEqualTo(200);
  }

  private void voteAtReplica(String command, int number) {
    ProcessResult result =
        fixture.replica.runCli(
            fixture.ben,
            "review",
            command,
            Integer.toString(number),
            "--project",
            fixture.project.fullName());
    assertThat(result.requireSuccess().output()).contains("review #" + number);
  }
}
