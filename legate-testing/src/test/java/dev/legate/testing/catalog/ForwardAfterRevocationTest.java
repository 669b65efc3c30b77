package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ForwardAfterRevocationTest {
  @Test
  void refusesForwardedChangesOfRemovedMemberAndRevokedToken() {
    TestCluster cluster = TestCluster.shared();
    RestClient admin = cluster.primary().api(cluster.admin());
    TestUser member = cluster.createUser("member");
    TestUser operator = cluster.createUser("operator");
    TestProject project = new TestProject("org-" + member.login(), "ledger");
    String organization = "/api/v3/orgs/" + project.owner();
    admin.post("/api/v3/admin/organizations", Map.of("login", project.owner()));
    admin.put(organization + "/memberships/" + member.login(), Map.of("role", "admin"));
    cluster.primary().api(member).post(organization + "/repos", Map.of("name", project.name()));
    String commitId =
        admin
            .put(project.apiPath("/contents/file"), Map.of("message", "Start", "content", "YQ=="))
            .at("/commit/sha")
            .asText();
    admin.put("/api/v3/users/" + operator.login() + "/site_admin", null);
    String tokens = "/api/v3/admin/users/" + operator.login() + "/authorizations";
    JsonNode token = admin.post(tokens, Map.of("scopes", List.of("site_admin")));
    RestClient revoked =
        cluster.replica().api(new TestUser(operator.login(), token.path("token").asText()));
    RestClient removed = cluster.replica().api(member);
    String collaborator = project.apiPath("/collaborators/" + member.login());
    List<Callable<RestResponse>> requests =
        List.of(
            () -> removed.send("PUT", collaborator, Map.of("permission", "admin")),
            () -> removed.send("PUT", organization + "/memberships/" + member.login(), Map.of()),
            () -> removed.send("POST", organization + "/repos", Map.of("name", "late")),
            () ->
                removed.send(
                    "POST",
                    project.apiPath("/git/refs"),
                    Map.of("ref", "refs/tags/a", "sha", commitId)),
            () ->
                revoked.send(
                    "POST",
                    project.apiPath("/git/refs"),
                    Map.of("ref", "refs/tags/b", "sha", commitId)),
            () ->
                revoked.send(
                    "POST",
                    "/api/v3/admin/users/" + member.login() + "/authorizations",
                    Map.of("note", "late")));
    cluster.awaitConvergence();

    // The replica's requests reach the primary, while the revocations cannot reach the replica.
    cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    List<Future<RestResponse>> responses;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // A revocation's answer waits for the replica, which detects the cut in the meantime.
      executor.execute(() -> admin.delete(organization + "/members/" + member.login()));
      executor.execute(() -> admin.delete(tokens + "/" + token.path("id")));
      await("the revocations at the primary")
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .until(() ->
              admin.get(organization + "/members").size() == 1
                  && !admin.get(tokens).findValues("id").contains(token.path("id")));
      responses = requests.stream().map(executor::submit).toList();
      RestClient observer = cluster.replica().api(cluster.admin());
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              observer
                  .get("/api/legate/v1/status")
                  .findValuesAsText("connected")
                  .contains("false"));
      cluster.healLink();
    }
    cluster.awaitConvergence();

    assertThat(admin.get(collaborator + "/permission").path("permission").asText())
        .as("grant of the removed member")
        .isEqualTo("none");
    assertThat(admin.get(organization + "/members").findValuesAsText("login"))
        .containsExactly("admin");
    assertThat(admin.get(organization + "/repos")).hasSize(1);
    assertThat(admin.get(project.apiPath("/tags"))).isEmpty();
    assertThat(admin.get("/api/v3/admin/users/" + member.login() + "/authorizations")).hasSize(1);
    assertThat(responses).allMatch(response -> response.resultNow().status() >= 400);
  }

  @Test
  void refusesForwardedReadsOfRevokedToken() {
    TestCluster cluster = TestCluster.shared();
    RestClient admin = cluster.primary().api(cluster.admin());
    String login = cluster.createUser("operator").login();
    admin.post("/api/v3/admin/organizations", Map.of("login", "org-" + login));
    admin.put("/api/v3/users/" + login + "/site_admin", null);
    String tokens = "/api/v3/admin/users/" + login + "/authorizations";
    JsonNode token = admin.post(tokens, Map.of("scopes", List.of("site_admin")));
    RestClient revoked = cluster.replica().api(new TestUser(login, token.path("token").asText()));
    List<String> paths =
        List.of(
            "/api/legate/v1/audit-log?flagged=true",
            "/api/legate/v1/orgs/org-" + login + "/lease-defaults");
    cluster.awaitConvergence();
    paths.forEach(revoked::get);

    cluster.cutLinkAndAwaitDetection();
    // The backlog delays the revocation beyond the first requests that cross the link.
    for (int index = 0; index < 20; index++) {
      admin.post(tokens, Map.of("note", "backlog " + index));
    }
    admin.delete(tokens + "/" + token.path("id"));
    List<Future<Integer>> statuses;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      statuses =
          paths.stream().map(path -> executor.submit(() -> awaitAnswer(revoked, path))).toList();
      cluster.healLink();
    }

    assertThat(statuses).map(Future::resultNow).as("statuses of the reads").isSubsetOf(401, 403);
  }

  /** Returns the first status of {@code path} that does not stem from the cut. */
  private static int awaitAnswer(RestClient client, String path) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> client.send("GET", path, null).status(), status -> status < 503);
  }
}
