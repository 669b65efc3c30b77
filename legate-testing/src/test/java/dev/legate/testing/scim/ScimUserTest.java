package dev.legate.testing.scim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Users, with the forms of requests that Okta and Entra ID document. */
class ScimUserTest {
  private static final String DEACTIVATION = "{'op': 'replace', 'value': {'active': false}}";

  private final TestCluster cluster = TestCluster.shared();
  private final RestClient admin = cluster.primary().api(cluster.admin());
  private final ScimClient scim =
      ScimClient.create(cluster, cluster.primary(), ScimClient.ROOT_PATH);
  private final String login = "mira." + UUID.randomUUID().toString().substring(0, 8);
  private final String address = login + "@example.com";

  @TempDir Path directory;

  @Test
  void createsFindsAndReplacesAUserAsOktaDoes() {
    String filter = "userName eq \"%s\"".formatted(address.toUpperCase(Locale.ROOT));
    assertThat(scim.findIds("/Users", filter)).isEmpty();
    String body =
        """
        {'schemas': ['urn:ietf:params:scim:schemas:core:2.0:User'], 'userName': '%1$s', 'externalId': 'okta-%1$s',
         'name': {'givenName': 'Mira', 'familyName': 'Rao'}, 'emails': [{'primary': true, 'value': '%1$s', 'type': 'work'}],
         'locale': 'en-IN', 'groups': [], 'password': 'placeholder', 'active': true}
        """
            .formatted(address);

    String id = scim.create("/Users", body);

    assertThat(scim.findIds("/Users", filter)).containsExactly(id);
    assertThat(scim.findIds("/Users", "externalId eq \"okta-%s\"".formatted(address)))
        .containsExactly(id);
    assertThat(
            scim.findIds("/Users", "emails[type eq \"work\"].value eq \"%s\"".formatted(address)))
        .containsExactly(id);
    scim.patch("/Users/" + id, "{'op': 'Add', 'path': 'manager', 'value': [{'value': '1'}]}");
    assertThat(scim.findIds("/Users", filter + " and manager eq \"1\" and emails co \"@\""))
        .containsExactly(id);
    assertThat(scim.get("/Users/" + id).toString())
        .contains("\"locale\":\"en-IN\"")
        .doesNotContain("placeholder");
    assertThat(admin.get("/api/v3/users/" + login).path("name").asText()).isEqualTo("Mira Rao");
    assertError(scim.send("POST", "/Users", body), 409, "uniqueness");

    scim.send("PUT", "/Users/" + id, body.replace("Rao", "Nair").replace("'locale': 'en-IN',", ""))
        .requireSuccess();
    assertThat(admin.get("/api/v3/users/" + login).path("name").asText()).isEqualTo("Mira Nair");
    assertThat(scim.get("/Users/" + id).has("locale")).isFalse();
    assertThat(scim.get("/Users/" + id + "?attributes=name.givenName").toString())
        .contains("givenName", "\"id\"")
        .doesNotContain("familyName", "userName");
  }

  @Test
  void appliesBothOfEntraIdsFormsOfAPatch() {
    String path =
        "/Users/" + scim.create("/Users", "{'userName': '%s', 'roles': []}".formatted(address));
    String extension = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";

    scim.patch(
        path,
        """
        {'op': 'Replace', 'path': 'emails[type eq `work`].value', 'value': 'first-%s'},
        {'op': 'Add', 'path': 'name.familyName', 'value': 'Rao'}, {'op': 'Add', 'path': '%s:department', 'value': 'Payments'}
        """
            .formatted(address, extension));
    JsonNode user =
        scim.patch(
            path,
            """
            {'op': 'add', 'path': 'emails[type eq `work`].value', 'value': 'second-%s'},
            {'op': 'replace', 'value': {'name.givenName': 'Mira', '%s:employeeNumber': '17'}}
            """
                .formatted(address, extension));

    assertThat(user.path("emails").findValuesAsText("value")).containsExactly("second-" + address);
    assertThat(user.path(extension))
        .hasToString("{\"department\":\"Payments\",\"employeeNumber\":\"17\"}");
    assertThat(user.path("schemas").toString()).contains(extension);
    JsonNode profile = admin.get("/api/v3/users/" + login);
    assertThat(profile.path("name").asText()).isEqualTo("Mira Rao");
    assertThat(profile.path("email").asText()).isEqualTo("second-" + address);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DEACTIVATION,
        "{'op': 'Replace', 'path': 'active', 'value': 'False'}",
        "{'op': 'replace', 'path': 'urn:ietf:params:scim:schemas:core:2.0:User:ACTIVE', 'value': false}"
      })
  void deactivationEndsCredentialsThatAReactivationDoesNotRestore(String operation)
      throws IOException {
    TestUser user = cluster.createUser("leaver");
    TestNode node = cluster.primary().node(0);
    OpenSsh key = OpenSsh.create(directory, "ed25519");
    key.register(node, user);
    WebSession session = WebSession.signIn(node.url(), user.token());
    String path =
        "/Users/" + scim.findIds("/Users", "userName eq \"%s\"".formatted(user.login())).getFirst();

    assertThat(scim.patch(path, operation).path("active").asBoolean()).isFalse();
    assertThat(
            scim.patch(path, "{'op': 'replace', 'path': 'active', 'value': true}")
                .path("active")
                .asBoolean())
        .isTrue();

    // This read updates the copy of a node that was too slow to confirm.
    node.api(cluster.admin()).get("/api/v3/users/" + user.login());
    assertThat(node.api(user).send("GET", "/api/v3/user", null).status()).isEqualTo(401);
    assertThat(session.get("/projects").statusCode()).isEqualTo(303);
    assertThat(key.run("ssh", node, "git@" + node.url().getHost(), "login").stderr())
        .contains("Permission denied");
  }

  @Test
  void deactivationInACutNamesTheReplicaWhichRefusesOneItself() {
    TestUser user = cluster.createUser("leaver");
    ScimClient atReplica = ScimClient.create(cluster, cluster.replica(), ScimClient.ROOT_PATH);
    String path =
        "/Users/" + scim.findIds("/Users", "userName eq \"%s\"".formatted(user.login())).getFirst();
    cluster.cutLinkAndAwaitDetection();

    RestResponse refusal = atReplica.tryPatch(path, DEACTIVATION);
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.json().path("detail").asText()).contains("legate user suspend --local");

    RestResponse deactivation = scim.tryPatch(path, DEACTIVATION);
    assertThat(deactivation.status()).isEqualTo(200);
    assertThat(deactivation.json().path("lacking_sites")).hasToString("[\"bangalore\"]");
    TestUser lateToken =
        new TestUser(
            user.login(),
            cluster
                .replica()
                .api(user)
                .post("/api/v3/authorizations", Map.of())
                .path("token")
                .asText());
    RestResponse deletion = scim.send("DELETE", path, "");
    assertThat(deletion.status()).isEqualTo(204);
    assertThat(deletion.headers().firstValue("Legate-Lacking-Sites")).hasValue("bangalore");

    cluster.healLink();
    cluster.awaitConvergence();
    admin.delete("/api/v3/users/" + user.login() + "/suspended");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            Stream.of(user, lateToken)
                .noneMatch(token ->
                    cluster.nodes().stream()
                        .anyMatch(node -> node.api(token).isAvailable("/api/v3/user"))));
  }

  @Test
  void updateKeepsAnAdministratorsSuspension() {
    String body = "{'userName': '%s', 'active': true}".formatted(address);
    String path = "/Users/" + scim.create("/Users", body);
    admin.put("/api/v3/users/" + login + "/suspended", null);

    scim.send("PUT", path, body).requireSuccess();

    assertThat(
            admin.get("/api/legate/v1/users/" + login + "/suspensions").path("global").asBoolean())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reactivationKeepsAnAdministratorsSuspension(boolean isDeactivatedFirst) {
    String body = "{'userName': '%s', 'active': %s}";
    String path = "/Users/" + scim.create("/Users", body.formatted(address, !isDeactivatedFirst));
    admin.put("/api/v3/users/" + login + "/suspended", null);
    scim.send("PUT", path, body.formatted(address, false)).requireSuccess();

    scim.send("PUT", path, body.formatted(address, true)).requireSuccess();

    assertThat(
            admin.get("/api/legate/v1/users/" + login + "/suspensions").path("global").asBoolean())
        .isTrue();
  }

  @Test
  void successorOfADeletedUserGetsAnotherAccountAndLogin() {
    String body = "{'userName': '%1$s', 'emails': [{'value': '%1$s'}]}".formatted(address);
    String id = scim.create("/Users", body);

    assertThat(scim.send("DELETE", "/Users/" + id, "").status()).isEqualTo(204);

    assertError(scim.send("GET", "/Users/" + id, ""), 404, "");
    assertThat(admin.get("/api/v3/users/" + login).path("id").asText()).isEqualTo(id);
    String successorId = scim.create("/Users", body);
    assertThat(admin.get("/api/v3/users/" + login + "-2").path("id").asText())
        .isEqualTo(successorId);
  }

  @Test
  void takesOverAnExistingAccountOnlyByItsAddress() {
    TestUser user = cluster.createUser("asha");
    String body = "{'userName': '%s@corp.example', 'emails': [{'value': '%s'}]}";

    assertError(
        scim.send("POST", "/Users", body.formatted(user.login(), address)), 409, "uniqueness");
    String id = scim.create("/Users", body.formatted(login, user.login() + "@example.com"));

    JsonNode profile = cluster.primary().api(user).get("/api/v3/user");
    assertThat(profile.path("id").asText()).isEqualTo(id);
    assertThat(profile.path("login").asText()).isEqualTo(user.login());
  }

  @Test
  void newUserNameRenamesOnlyAnActiveUser() {
    String path = "/Users/" + scim.create("/Users", "{'userName': '%s'}".formatted(address));
    String rename = "{'op': 'Replace', 'path': 'userName', 'value': '%s'}";

    scim.patch(path, rename.formatted("né." + address));
    assertThat(admin.get("/api/v3/users/" + login).path("login").asText()).isEqualTo("ne." + login);

    scim.patch(path, DEACTIVATION + ", " + rename.formatted("0123456789abcdef" + address));
    assertThat(admin.get("/api/v3/users/" + login).path("login").asText()).isEqualTo("ne." + login);
  }

  @Test
  void pagesInAStableOrder() {
    List<String> ids =
        IntStream.range(0, 3)
            .mapToObj(
                index -> scim.create("/Users", "{'userName': '%s-%d'}".formatted(login, index)))
            .toList();
    String path =
        "/Users?filter="
            + RestClient.encode("userName sw \"%s\" and active eq true".formatted(login));

    JsonNode page = scim.get(path + "&startIndex=2&count=1");

    assertThat(page.path("Resources").findValuesAsText("id")).containsExactly(ids.get(1));
    assertThat(page.toString()).contains("\"totalResults\":3,\"startIndex\":2,\"itemsPerPage\":1");
    assertThat(scim.get(path + "&startIndex=-5&count=-1").toString())
        .contains("\"totalResults\":3,\"startIndex\":1,\"itemsPerPage\":0");
  }

  @Test
  void refusesBadRequestsWithoutAnEffectAndLimitsTheToken() {
    String path = "/Users/" + scim.create("/Users", "{'userName': '%s'}".formatted(address));

    assertError(scim.tryPatch(path, DEACTIVATION + ", {'op': 'remove'}"), 400, "noTarget");
    assertError(
        scim.tryPatch(path, DEACTIVATION + ", {'op': 'move', 'path': 'title'}"),
        400,
        "invalidSyntax");
    assertError(
        scim.tryPatch(path, "{'op': 'replace', 'path': 'active', 'value': 'no'}"),
        400,
        "invalidValue");
    assertError(
        scim.tryPatch(path, "{'op': 'replace', 'path': 'id', 'value': '1'}"), 400, "mutability");
    assertError(scim.tryPatch(path, "{'op': 'remove', 'path': 'emails[type'}"), 400, "invalidPath");
    assertError(scim.send("POST", "/Users", "{'userName'"), 400, "invalidSyntax");
    assertError(scim.send("GET", "/Users?filter=userName+is+x", ""), 400, "invalidFilter");
    assertThat(scim.get(path).path("active").asBoolean()).isTrue();
    assertThat(
            scim.api().send("POST", "/api/v3/admin/users", Map.of("login", login + "x")).status())
        .isEqualTo(403);
    assertThat(scim.get("/Schemas").path("Resources").findValuesAsText("id"))
        .contains("urn:ietf:params:scim:schemas:core:2.0:Group");
  }

  private static void assertError(RestResponse response, int status, String scimType) {
    assertThat(response.json().path("scimType").asText()).as(response.body()).isEqualTo(scimType);
    assertThat(response.json().path("schemas").toString()).contains("messages:2.0:Error");
    assertThat(response.status()).isEqualTo(status);
  }
}
