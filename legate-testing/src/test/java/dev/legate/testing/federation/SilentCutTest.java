package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A request reaches the replica before it has detected a cut, and is repeated in that cut. */
class SilentCutTest {
  private final TestCluster cluster = TestCluster.shared();
  private final RestClient primaryApi = cluster.primary().api(cluster.admin());
  private final RestClient replicaApi = cluster.replica().api(cluster.admin());
  private final TestUser user = cluster.createUser("asha");

  @Test
  void leaseDefaultIsStoredExactlyIfItsRequestSucceeds() {
    String login = user.login() + "-org";
    primaryApi.post("/api/v3/admin/organizations", Map.of("login", login));
    String path = "/api/legate/v1/orgs/" + login + "/lease-defaults";

    RestResponse response =
        repeatThroughCut(
            "PUT", path, Map.of("scope", "payments", "site", cluster.replica().name()));

    assertThat(primaryApi.get(path)).hasSize(response.isSuccessful() ? 1 : 0);
  }

  @Test
  void changeOfTheDefaultBranchIsCompletedOrHasNoEffect() {
    TestProject project = cluster.createProjectWithMain(user);
    String mainId = primaryApi.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
    primaryApi.post(project.apiPath("/git/refs"), Map.of("ref", "refs/heads/dev", "sha", mainId));

    boolean isChanged =
        repeatThroughCut("PATCH", project.apiPath(""), Map.of("default_branch", "dev"))
            .isSuccessful();

    assertThat(primaryApi.get(project.apiPath("")).path("default_branch").asText())
        .isEqualTo(isChanged ? "dev" : "main");
    assertThat(primaryApi.get(project.apiPath("/branches/dev")).path("protected").asBoolean())
        .isEqualTo(isChanged);
  }

  /** Returns the success or the final refusal with which the request ends after the cut. */
  private RestResponse repeatThroughCut(String method, String path, Map<String, String> body) {
    Map<String, String> headers = Map.of("Idempotency-Key", UUID.randomUUID().toString());
    cluster.awaitConvergence();
    cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    var _ = replicaApi.send(method, path, body, headers);
    cluster.cutLinkAndAwaitDetection();
    RestResponse repeat = replicaApi.send(method, path, body, headers);
    cluster.healLink();
    cluster.awaitConvergence();
    return isFinal(repeat)
        ? repeat
        : await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> replicaApi.send(method, path, body, headers), SilentCutTest::isFinal);
  }

  private static boolean isFinal(RestResponse response) {
    return response.isSuccessful()
        || response.headers().firstValue("Idempotency-Key-Refused").isPresent();
  }
}
