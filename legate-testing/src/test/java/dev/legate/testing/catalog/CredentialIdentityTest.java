package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.server.http.Json;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sessions, tickets and forms refer to IDs, because names and fingerprints are reused. */
class CredentialIdentityTest {
  private static final String HOST = "git@127.0.0.1";

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("asha");
  private final RestClient api = site.api(user);
  private OpenSsh ssh;
  private long keyId;

  @BeforeEach
  void registerKey(@TempDir Path directory) throws IOException {
    ssh = OpenSsh.create(directory, "ed25519");
    keyId = ssh.register(site, user);
  }

  @Test
  void keepsSessionRevokedWhenItsKeyIsAddedAgain() throws IOException {
    WebSession session = signInOverSsh();

    api.delete("/api/v3/user/keys/" + keyId);
    ssh.register(site, user);

    assertThat(session.get("/projects").statusCode()).isEqualTo(303);
  }

  @Test
  void renewsKeyWithoutRevokingWhatItIssued() throws IOException {
    WebSession session = signInOverSsh();
    session.post(
        "/settings/tokens",
        Map.of(
            "_csrf",
            session.readCsrfToken("/settings/tokens"),
            "note",
            "derived",
            "scope",
            "repo",
            "lifetime_days",
            "30"));
    assertThat(listTokenNotes()).contains("derived");

    assertThat(
            site.api(createLaterToken("read:repo"))
                .send("POST", "/api/v3/user/keys", Map.of("key", ssh.readPublicKey()))
                .status())
        .as("a narrower key would be exceeded by its tokens after the renewal")
        .isEqualTo(409);
    long renewedId = ssh.register(site, createLaterToken("repo"));

    assertThat(listTokenNotes()).as("tokens after the renewal").contains("derived");
    assertThat(session.get("/projects").statusCode()).isEqualTo(200);
    api.delete("/api/v3/user/keys/" + renewedId);
    assertThat(listTokenNotes()).doesNotContain("derived");
  }

  @Test
  void givesASessionNoScopeThatOnlyTheRenewalOfItsKeyHas() throws IOException {
    api.delete("/api/v3/user/keys/" + keyId);
    ssh.register(site, createToken("read:repo", Duration.ofDays(1)));
    WebSession session = signInOverSsh();

    ssh.register(site, createLaterToken("repo"));
    session.post(
        "/settings/tokens",
        Map.of(
            "_csrf",
            session.readCsrfToken("/settings/tokens"),
            "note",
            "wider",
            "scope",
            "repo",
            "lifetime_days",
            "1"));

    assertThat(listTokenNotes()).doesNotContain("wider");
  }

  @Test
  void limitsTokenOfASessionByTheExpiryThatItsKeyHad() throws IOException {
    api.delete("/api/v3/user/keys/" + keyId);
    ssh.register(site, createToken("repo", Duration.ofDays(1)));
    WebSession session = signInOverSsh();

    ssh.register(site, createLaterToken("repo"));
    session.post(
        "/settings/tokens",
        Map.of(
            "_csrf",
            session.readCsrfToken("/settings/tokens"),
            "note",
            "longer",
            "scope",
            "repo",
            "lifetime_days",
            "30"));

    assertThat(api.get("/api/v3/authorizations"))
        .filteredOn(token -> token.path("note").asText().equals("longer"))
        .singleElement()
        .satisfies(token ->
            assertThat(Instant.parse(token.path("expires_at").asText()))
                .isBefore(Instant.now().plus(Duration.ofDays(2))));
  }

  @Test
  void keepsSessionEndedWhenItsExpiredKeyIsRenewed() throws IOException {
    api.delete("/api/v3/user/keys/" + keyId);
    ssh.register(site, createToken("repo", Duration.ofSeconds(20)));
    WebSession session = signInOverSsh();
    await().atMost(TestCluster.TIMEOUT).until(() -> session.get("/projects").statusCode() == 303);

    ssh.register(site, createLaterToken("repo"));

    assertThat(session.get("/projects").statusCode()).isEqualTo(303);
  }

  @Test
  void bindsLfsTicketToItsProjectThroughRenames() throws IOException {
    TestProject project = cluster.createProject(user);
    String ticket =
        Json.MAPPER
            .readTree(
                ssh.run(
                        "ssh",
                        site.node(0),
                        HOST,
                        "git-lfs-authenticate",
                        project.fullName() + ".git",
                        "upload")
                    .requireSuccess()
                    .stdout())
            .at("/header/Authorization")
            .asText();

    TestProject renamed = replaceProject(project);

    assertThat(requestLocks(project, ticket)).isEqualTo(401);
    assertThat(requestLocks(renamed, ticket)).isEqualTo(200);
  }

  @Test
  void refusesFormOfProjectWhoseNameAnotherHasTaken() {
    TestProject project = cluster.createProject(user);
    WebSession session = WebSession.signIn(site.url(), user.token());
    Map<String, String> form =
        Map.of("_csrf", session.readCsrfToken("/" + project.fullName() + "/settings"));

    TestProject renamed = replaceProject(project);

    assertThat(session.post("/" + project.fullName() + "/settings/archive", form).statusCode())
        .isEqualTo(409);
    assertThat(api.get(project.apiPath("")).path("archived").asBoolean()).isFalse();
    assertThat(session.post("/" + renamed.fullName() + "/settings/archive", form).statusCode())
        .isEqualTo(303);
  }

  /** Renames {@code project}, creates another under its name, and returns the renamed one. */
  private TestProject replaceProject(TestProject project) {
    api.patch(project.apiPath(""), Map.of("name", "renamed"));
    api.delete(project.legateApiPath("/former-names/" + project.fullName()));
    api.post("/api/v3/user/repos", Map.of("name", "other"));
    api.patch(new TestProject(user.login(), "other").apiPath(""), Map.of("name", project.name()));
    return new TestProject(user.login(), "renamed");
  }

  private int requestLocks(TestProject project, String ticket) {
    return site.anonymousApi()
        .send(
            "GET",
            "/" + project.fullName() + ".git/info/lfs/locks",
            null,
            Map.of("Authorization", ticket))
        .status();
  }

  private List<String> listTokenNotes() {
    return api.get("/api/v3/authorizations").findValuesAsText("note");
  }

  private TestUser createLaterToken(String scope) {
    return createToken(scope, Duration.ofDays(700));
  }

  private TestUser createToken(String scope, Duration lifetime) {
    Map<String, Object> request =
        Map.of(
            "scopes",
            List.of("user", scope),
            "expires_at",
            Instant.now().plus(lifetime).toString());
    return new TestUser(
        user.login(),
        site.api(cluster.admin())
            .post("/api/v3/admin/users/" + user.login() + "/authorizations", request)
            .path("token")
            .asText());
  }

  private WebSession signInOverSsh() {
    String link = ssh.run("ssh", site.node(0), HOST, "login").requireSuccess().stdout().strip();
    WebSession session = new WebSession(site.url());
    session.post("/login/link", Map.of("code", link.substring(link.indexOf('=') + 1)));
    assertThat(session.get("/projects").statusCode()).isEqualTo(200);
    return session;
  }
}
