package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.cli.client.RestResponse;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.testing.catalog.WebhookReceiver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write that is repeated under one Idempotency-Key succeeds again, and has no second effect. */
class RepeatedWriteTest {
  private static final Map<String, ?> COMMENT =
      Map.of("path", "app.txt", "line", 1, "body", "Text");

  private final ReviewFixture fixture;
  private final RestClient admin;
  private final int number;

  RepeatedWriteTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    admin = fixture.replica.api(fixture.cluster.admin());
    number = fixture.openReview(fixture.replica, "topic", "app.txt", "text\n");
  }

  @Test
  void repeatsWritesOfHooksAndDrafts() throws IOException {
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      String hookPath =
          createTwice(
              fixture.project.apiPath("/hooks"),
              Map.of("config", Map.of("url", receiver.getUrl())));
      sendTwice("POST", hookPath + "/pings", null);
      sendTwice("POST", hookPath + "/deliveries/1/attempts", null);
      assertThat(admin.get(hookPath + "/deliveries")).hasSize(2);
      assertRepeatKeeps(
          "PATCH",
          hookPath,
          Map.of("active", false),
          () -> admin.patch(hookPath, Map.of("active", true)),
          hookPath);
      sendTwice("DELETE", hookPath, null);
    }

    String draftPath = fixture.formatReviewPath(number, "/draft");
    sendTwice("DELETE", createTwice(draftPath + "/comments", COMMENT), null);
    assertThat(admin.get(draftPath).path("comments")).isEmpty();
    String pendingId = admin.get(fixture.formatPullPath(number, "")).path("id").asText();
    for (String path :
        List.of(draftPath, fixture.formatPullPath(number, "/reviews/" + pendingId))) {
      assertRepeatKeeps(
          "DELETE", path, null, () -> admin.post(draftPath + "/comments", COMMENT), draftPath);
    }
  }

  @Test
  void repeatOfAWriteThatChangedNothingUndoesNoLaterWrite() {
    String repository = fixture.project.apiPath("");
    String collaborator = repository + "/collaborators/" + fixture.chen.login();
    String pull = fixture.formatPullPath(number, "");
    String ref = repository + "/git/refs/heads/bangalore/unchanged";
    String mainId = admin.get(pull).at("/base/sha").asText();
    String headId = admin.get(pull).at("/head/sha").asText();
    admin.put(collaborator, Map.of("permission", "admin"));
    admin.post(
        repository + "/git/refs", Map.of("ref", "refs/heads/bangalore/unchanged", "sha", mainId));

    assertRepeatKeeps(
        "PUT",
        collaborator,
        Map.of("permission", "admin"),
        () -> admin.delete(collaborator),
        collaborator + "/permission");
    assertRepeatKeeps(
        "PATCH",
        pull,
        Map.of("state", "open"),
        () -> admin.patch(pull, Map.of("state", "closed")),
        pull);
    assertRepeatKeeps(
        "PATCH",
        ref,
        Map.of("sha", mainId, "force", true),
        () -> admin.patch(ref, Map.of("sha", headId)),
        ref);
    assertRepeatKeeps(
        "PATCH",
        repository,
        Map.of("archived", false),
        () -> admin.patch(repository, Map.of("archived", true)),
        repository);
  }

  @Test
  void repeatOfAPinThatMovedNothingUndoesNoLaterMove() {
    String leases = fixture.project.legateApiPath("/leases");
    Map<String, String> pin = Map.of("scope", "team", "site", "frankfurt");
    admin.post(leases + "/grant", pin);

    assertRepeatKeeps(
        "POST",
        leases + "/pin",
        pin,
        () -> {
          admin.post(leases + "/unpin", Map.of("scope", "team"));
          admin.post(leases + "/grant", Map.of("scope", "team", "site", "bangalore"));
        },
        leases + "/explain?scope=team");
  }

  @Test
  void repeatOfAnUpdateThatKeptTheDefaultBranchProtectsNoBranch() {
    String repository = fixture.project.apiPath("");
    String mainId = admin.get(fixture.formatPullPath(number, "")).at("/base/sha").asText();
    admin.post(repository + "/git/refs", Map.of("ref", "refs/heads/trunk", "sha", mainId));

    assertRepeatKeeps(
        "PATCH",
        repository,
        Map.of("description", "Changed", "default_branch", "main"),
        () -> {
          admin.patch(repository, Map.of("default_branch", "trunk"));
          admin.delete(repository + "/branches/main/protection");
        },
        repository + "/branches?protected=true");
  }

  @Test
  void invalidUpdateIsRefusedInEachAttemptAndAddsNoRule() {
    String repository = fixture.project.apiPath("");
    String mainId = admin.get(fixture.formatPullPath(number, "")).at("/base/sha").asText();
    admin.post(repository + "/git/refs", Map.of("ref", "refs/heads/trunk", "sha", mainId));
    Map<String, String> body = Map.of("name", "invalid name", "default_branch", "trunk");

    for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
      assertThat(admin.send("PATCH", repository, body, Map.of("Idempotency-Key", "key")).status())
          .isEqualTo(422);
    }

    String auditPath =
        fixture.project.legateApiPath("/audit-log?actor=" + fixture.cluster.admin().login());
    assertThat(admin.getAllPages(auditPath).findValuesAsText("action"))
        .filteredOn(action -> action.startsWith("protection."))
        .isEmpty();
  }

  @Test
  void concurrentAttemptsOfAFileWriteReportTheCommitThatExists() {
    String path = fixture.project.apiPath("/contents/concurrent.txt");
    admin.post(
        fixture.project.apiPath("/git/refs"),
        Map.of(
            "ref",
            "refs/heads/frankfurt/files",
            "sha",
            admin.get(fixture.formatPullPath(number, "")).at("/base/sha").asText()));

    // Different messages stand for the different commit times of two attempts.
    List<Map<String, String>> bodies =
        Stream.of("First", "Second", "Third", "Fourth")
            .map(message ->
                Map.of("message", message, "content", "dGV4dAo=", "branch", "frankfurt/files"))
            .toList();
    List<String> commitIds =
        Parallel.mapAll(bodies, body -> sendUnlessCanceled(path, body)).stream()
            .map(response -> response.orElseGet(() -> sendWithKey("PUT", path, bodies.getFirst())))
            .map(response -> response.json().at("/commit/sha").asText())
            .toList();

    assertThat(
            admin.get(fixture.project.legateApiPath("/ref-history?ref=refs/heads/frankfurt/files")))
        .as("the creation and one commit")
        .hasSize(2);
    assertThat(commitIds)
        .containsOnly(
            admin
                .get(fixture.project.apiPath("/git/refs/heads/frankfurt/files"))
                .at("/object/sha")
                .asText());
  }

  @Test
  void repeatsDeletionsInProject() {
    long threadId = fixture.commentOnLine(fixture.replica, number, 1, "Text");
    String resolutionPath =
        fixture.formatReviewPath(number, "/threads/" + threadId + "/resolution");
    String autoMergePath = fixture.formatReviewPath(number, "/auto-merge");
    String reviewersPath = fixture.formatPullPath(number, "/requested_reviewers");
    Map<String, ?> reviewers = Map.of("reviewers", List.of(fixture.chen.login()));
    String filePath = fixture.project.apiPath("/contents/app.txt");
    String commentId =
        admin.post(fixture.formatIssuePath(number, "/comments"), COMMENT).path("id").asText();
    admin.post(fixture.formatIssuePath(number, "/labels"), List.of("first", "second"));
    admin.post(reviewersPath, reviewers);
    admin.put(resolutionPath, null);
    admin.put(autoMergePath, null);

    sendTwice("DELETE", reviewersPath, reviewers);
    sendTwice(
        "DELETE",
        filePath,
        Map.of("message", "Delete", "sha", admin.get(filePath).path("sha").asText()));
    deleteTwice(
        resolutionPath,
        autoMergePath,
        fixture.formatReviewPath(number, "/attention/" + fixture.asha.login()),
        fixture.formatIssuePath(number, "/labels/first"),
        fixture.formatIssuePath(number, "/labels"),
        fixture.project.apiPath("/pulls/comments/" + threadId),
        fixture.project.apiPath("/issues/comments/" + commentId),
        fixture.project.apiPath("/git/refs/heads/bangalore/topic"),
        fixture.project.apiPath("/branches/main/protection"),
        fixture.project.apiPath("/collaborators/" + fixture.ben.login()));
    // The status changes from 202 to 204 once every site has stopped writing.
    sendWithKey("DELETE", fixture.project.apiPath(""), null);
    sendWithKey("DELETE", fixture.project.apiPath(""), null);
  }

  @Test
  void repeatsDeletionsInCatalog() {
    String login = fixture.ben.login();
    String organization = "/orgs/org-" + login;
    String teamPath = "/api/v3" + organization + "/teams/team";
    String tokensPath = "/api/v3/admin/users/" + login + "/authorizations";
    String grantPath = teamPath + "/repos/org-" + login + "/project";
    String userPath = "/api/v3/users/" + login;
    admin.post("/api/v3/admin/organizations", Map.of("login", "org-" + login));
    admin.post("/api/v3" + organization + "/teams", Map.of("name", "team"));
    admin.post("/api/v3" + organization + "/repos", Map.of("name", "project"));
    deleteTwice(
        tokensPath + "/" + admin.post(tokensPath, Map.of()).path("id").asText(), tokensPath);
    for (String path :
        List.of(
            grantPath,
            teamPath + "/memberships/" + login,
            "/api/v3" + organization + "/memberships/" + login,
            userPath + "/site_admin",
            userPath + "/suspended")) {
      admin.put(path, Map.of());
      deleteTwice(path);
    }
    deleteTwice(teamPath, "/api/legate/v1/rescue-notices");

    String suspensionsPath = "/api/legate/v1/local-suspensions";
    String suspensionPath = suspensionsPath + "/" + login;
    assertRepeatKeeps(
        "DELETE", suspensionPath, null, () -> admin.put(suspensionPath, null), suspensionsPath);
    admin.delete(suspensionPath);
    String defaultsPath = "/api/legate/v1" + organization + "/lease-defaults";
    Map<String, ?> leaseDefault = Map.of("scope", "refs/heads/team", "site", "bangalore");
    assertRepeatKeeps(
        "DELETE",
        defaultsPath + "?scope=refs/heads/team",
        null,
        () -> admin.put(defaultsPath, leaseDefault),
        defaultsPath);
  }

  @Test
  void refusalStopsEveryOtherAttemptOfItsKey() {
    String mergePath = fixture.formatPullPath(number, "/merge");
    Map<String, String> headers = Map.of("Idempotency-Key", fixture.project.name());
    Map<String, ?> validBodiesByPath =
        Map.of(
            fixture.formatReviewPath(number, "/draft/comments"),
            COMMENT,
            fixture.formatIssuePath(number, "/comments"),
            COMMENT,
            "/api/v3/user/repos",
            Map.of("name", fixture.project.name()));
    assertThat(admin.send("PUT", mergePath, Map.of(), headers).status()).isEqualTo(405);
    fixture.approveReview(fixture.replica, fixture.ben, number);

    assertThat(admin.send("PUT", mergePath, Map.of(), headers).body())
        .as("late attempt")
        .contains("new Idempotency-Key");
    assertThat(admin.get(fixture.formatPullPath(number, "")).path("merged").asBoolean()).isFalse();
    validBodiesByPath.forEach((path, body) -> {
      assertThat(admin.send("POST", path, Map.of(), headers).status()).isEqualTo(422);
      assertThat(admin.send("POST", path, body, headers).body()).contains("new Idempotency-Key");
      admin.post(path, body);
    });
    sendWithKey("PUT", mergePath, Map.of());
  }

  @Test
  void refusalOfAMutationStopsItsOtherAttempts() {
    String repositoryId = admin.get(fixture.project.apiPath("")).path("node_id").asText();
    Map<String, String> headers = Map.of("Idempotency-Key", fixture.project.name());
    Map<String, String> body =
        Map.of(
            "query",
            """
            mutation { createPullRequest(input: {repositoryId: "%s", title: "Late",
              headRefName: "bangalore/late", baseRefName: "main"}) { pullRequest { number } } }
            """
                .formatted(repositoryId));
    assertThat(admin.send("POST", "/api/graphql", body, headers).body()).contains("errors");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/late");

    assertThat(admin.send("POST", "/api/graphql", body, headers).body())
        .as("late attempt")
        .contains("new Idempotency-Key");
    assertThat(admin.post("/api/graphql", body).has("errors")).isFalse();
  }

  @Test
  void neverRefusesARequestThatTookEffect() {
    String path = fixture.project.apiPath("/branches/bangalore/topic/rename");
    Map<String, String> body = Map.of("new_name", "bangalore/renamed");
    sendWithKey("POST", path, body);
    fixture.push(fixture.replica, ":bangalore/renamed");

    assertThat(sendWithKey("POST", path, body).json().at("/commit/sha").asText())
        .isEqualTo(fixture.git.resolveRevision("HEAD"));
    // The handler rejects this body before it looks for an earlier result.
    assertThat(admin.send("POST", path, Map.of(), Map.of("Idempotency-Key", "key")).status())
        .isEqualTo(504);
  }

  /** Checks that a repeat does not undo {@code laterWrite}, which {@code statePath} shows. */
  private void assertRepeatKeeps(
      String method, String path, @Nullable Object body, Runnable laterWrite, String statePath) {
    sendWithKey(method, path, body);
    laterWrite.run();
    // An answer can contain its node's SSH port.
    RestClient reader = fixture.replica.node(0).api(fixture.cluster.admin());
    JsonNode expected = reader.get(statePath);
    sendWithKey(method, path, body);
    assertThat(reader.get(statePath)).as(path).isEqualTo(expected);
  }

  /** Returns the path of the new item. */
  private String createTwice(String path, Object body) {
    return path + "/" + sendTwice("POST", path, body).json().path("id").asText();
  }

  private void deleteTwice(String... paths) {
    List.of(paths).forEach(path -> sendTwice("DELETE", path, null));
  }

  @CanIgnoreReturnValue
  private RestResponse sendTwice(String method, String path, @Nullable Object body) {
    int expectedStatus = sendWithKey(method, path, body).status();
    RestResponse repeat = sendWithKey(method, path, body);
    assertThat(repeat.status()).as(path).isEqualTo(expectedStatus);
    return repeat;
  }

  @CanIgnoreReturnValue
  private RestResponse sendWithKey(String method, String path, @Nullable Object body) {
    return admin.send(method, path, body, Map.of("Idempotency-Key", "key")).requireSuccess();
  }

  /**
   * A concurrent attempt's cancellation can overtake this forward, whose outcome is then unknown.
   */
  private Optional<RestResponse> sendUnlessCanceled(String path, Map<String, String> body) {
    try {
      return Optional.of(sendWithKey("PUT", path, body));
    } catch (RestException e) {
      assertThat(e.status()).isEqualTo(504);
      assertThat(e).hasMessageContaining("a repeat of this request has canceled this attempt");
      return Optional.empty();
    }
  }
}
