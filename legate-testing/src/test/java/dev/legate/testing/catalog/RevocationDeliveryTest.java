package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RevocationDeliveryTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("asha");
  private final TestUser member = cluster.createUser("ben");
  private final TestProject project = cluster.createProject(owner, member);
  private final RestClient api = cluster.primary().api(owner);
  private final String memberPath = project.apiPath("/collaborators/" + member.login());

  @Test
  void replicaHasARevocationWhenItIsAnswered() {
    cluster.awaitConvergence();
    cluster.setRoundTripTime(Duration.ofSeconds(1));

    assertThat(api.send("DELETE", memberPath, null).status()).isEqualTo(204);

    assertThat(cluster.replica().api(owner).get(memberPath + "/permission").path("permission"))
        .hasToString("\"none\"");
  }

  @Test
  void revocationInAnUndetectedCutAndItsRepeatNameTheReplica() {
    cluster.awaitConvergence();
    cluster.cutLink();

    assertUndelivered(api.send("DELETE", memberPath, null));
    assertUndelivered(api.send("DELETE", memberPath, null));

    assertThat(cluster.primary().api(member).send("GET", project.apiPath(""), null).status())
        .isEqualTo(404);
    cluster.healLink();
    cluster.awaitConvergence();
    assertThat(api.send("DELETE", memberPath, null).status()).isEqualTo(204);
  }

  @Test
  void onlyReductionsOfAccessAreAnsweredWith202InACut() {
    cluster.cutLinkAndAwaitDetection();
    String path = project.apiPath("");

    assertThat(api.send("PATCH", path, Map.of("visibility", "internal")).status()).isEqualTo(200);
    assertThat(api.send("PUT", memberPath, Map.of("permission", "admin")).status()).isEqualTo(204);

    RestResponse hiding = api.send("PATCH", path, Map.of("visibility", "private"));
    assertUndelivered(hiding);
    assertThat(hiding.json().path("visibility").asText()).isEqualTo("private");
    assertUndelivered(api.send("PUT", memberPath, Map.of("permission", "pull")));
    JsonNode token = api.post("/api/v3/authorizations", Map.of());
    assertUndelivered(api.send("DELETE", "/api/v3/authorizations/" + token.path("id"), null));
  }

  @Test
  void deletionAndDeactivationOfAHookAreRevocations() throws IOException {
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      RestClient replicaApi = cluster.replica().api(owner);
      Map<String, ?> inactive = Map.of("active", false);
      String deleted = createHook(api, receiver);
      String deactivated = createHook(api, receiver);
      String deletedAtReplica = createHook(replicaApi, receiver);
      assertThat(api.send("DELETE", createHook(api, receiver), null).status()).isEqualTo(204);
      cluster.cutLinkAndAwaitDetection();

      assertUndelivered(api.send("DELETE", deleted, null));
      assertUndelivered(api.send("PATCH", deactivated, inactive));
      assertThat(replicaApi.send("DELETE", deletedAtReplica, null).body())
          .contains("has not reached frankfurt");
    }
  }

  private String createHook(RestClient site, WebhookReceiver receiver) {
    Map<String, String> config = Map.of("url", receiver.getUrl() + "?" + UUID.randomUUID());
    JsonNode hook = site.post(project.apiPath("/hooks"), Map.of("config", config));
    return project.apiPath("/hooks/" + hook.path("id"));
  }

  @Test
  void pageAndCommandNameTheReplica() {
    WebSession session = WebSession.signIn(cluster.primary().url(), owner.token());
    String path = "/" + project.fullName() + "/settings/members";
    cluster.cutLinkAndAwaitDetection();

    HttpResponse<String> removal =
        session.post(
            path,
            Map.of("_csrf", session.readCsrfToken(path), "name", member.login(), "remove", "on"));

    assertThat(removal.statusCode()).isEqualTo(202);
    assertThat(removal.body()).contains("has not reached bangalore");
    assertThat(
            cluster
                .primary()
                .runCli(cluster.admin(), "user", "suspend", member.login())
                .requireSuccess()
                .output())
        .contains("has not reached bangalore");
  }

  private static void assertUndelivered(RestResponse response) {
    assertThat(response.status()).isEqualTo(202);
    assertThat(response.json().path("lacking_sites"))
        .map(JsonNode::asText)
        .containsExactly("bangalore");
  }
}
