package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessControlTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite primary = cluster.primary();
  private final TestSite replica = cluster.replica();
  private final RestClient admin = primary.api(cluster.admin());
  private final TestUser alice = cluster.createUser("alice");
  private final TestUser bob = cluster.createUser("bob");

  @TempDir Path directory;

  @Test
  void acceptsNewTokenProjectAndGrantAtOnceOnEveryNode() {
    cluster.setRoundTripTime(Duration.ofMillis(190));
    for (TestNode node : cluster.nodes()) {
      TestProject project = new TestProject(alice.login(), node.name());
      TestUser renewed = createToken(alice, "repo");
      assertThat(getStatus(node, renewed, "/api/v3/user")).isEqualTo(200);

      primary.api(alice).post("/api/v3/user/repos", Map.of("name", project.name()));
      assertThat(getStatus(node, alice, project.apiPath(""))).isEqualTo(200);

      primary.api(alice).put(project.apiPath("/collaborators/" + bob.login()), null);
      assertThat(getStatus(node, bob, project.apiPath(""))).isEqualTo(200);
    }
  }

  @Test
  void statusScopeReportsStatusesWithTheUsersPermissionAndReadsNoCode() {
    TestProject project = cluster.createProjectWithMain(alice);
    RestClient owner = primary.api(alice);
    owner.put(project.apiPath("/collaborators/" + bob.login()), Map.of("permission", "pull"));
    String commitId = owner.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
    String statusPath = project.apiPath("/statuses/" + commitId);
    Map<String, String> status = Map.of("state", "success", "context", "ci");
    TestUser reporter = createToken(alice, "repo:status");

    primary.api(reporter).post(statusPath, status);

    JsonNode combined = primary.api(reporter).get(project.apiPath("/commits/main/status"));
    assertThat(combined.path("state").asText()).isEqualTo("success");
    assertThat(getStatus(primary.node(0), reporter, project.apiPath("/commits/main")))
        .isEqualTo(404);
    assertThat(
            primary.api(createToken(bob, "repo:status")).send("POST", statusPath, status).status())
        .isEqualTo(403);
  }

  @Test
  void answersUnknownApiPathsWithJsonAlthoughTheyResembleAPage() {
    for (String path : List.of("/api/v3/search/code?q=a", "/api/v3/tree/main", "/api/v4")) {
      RestResponse response = admin.send("GET", path, null);

      assertThat(response.status()).as(path).isEqualTo(404);
      assertThat(response.errorCode()).isEqualTo("not_found");
    }
  }

  @Test
  void rejectsRevokedAndExpiredTokensEverywhere() {
    JsonNode revoked = replica.api(alice).post("/api/v3/authorizations", null);
    JsonNode expiring =
        primary
            .api(alice)
            .post(
                "/api/v3/authorizations",
                Map.of("expires_at", Instant.now().plusSeconds(5).toString()));
    replica.api(alice).delete("/api/v3/authorizations/" + revoked.path("id"));

    for (JsonNode token : List.of(revoked, expiring)) {
      TestUser holder = new TestUser(alice.login(), token.path("token").asText());
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(cluster.nodes())
                  .allMatch(node -> getStatus(node, holder, "/api/v3/user") == 401));
    }
    assertThat(primary.api(alice).get("/api/v3/authorizations").toString()).doesNotContain("lgt_");
  }

  @Test
  void credentialsExpireWithTheTokenThatCreatedThem() throws IOException {
    OpenSsh ssh = OpenSsh.create(directory, "ed25519");
    JsonNode issuer =
        primary
            .api(alice)
            .post(
                "/api/v3/authorizations",
                Map.of("expires_at", Instant.now().plusSeconds(5).toString()));
    JsonNode derived = primary.api(toHolder(issuer)).post("/api/v3/authorizations", null);
    ssh.register(primary, toHolder(derived));

    assertThat(derived.path("expires_at")).isEqualTo(issuer.path("expires_at"));
    await().atMost(TestCluster.TIMEOUT).until(() -> connect(ssh).contains("Permission denied"));

    ssh.register(primary, alice);
    await().atMost(TestCluster.TIMEOUT).until(() -> connect(ssh).contains(alice.login()));
  }

  @Test
  void revokesCredentialsWithTheTokenThatCreatedThem() throws IOException {
    JsonNode issuer = primary.api(alice).post("/api/v3/authorizations", null);
    TestUser derived = toHolder(replica.api(toHolder(issuer)).post("/api/v3/authorizations", null));
    OpenSsh ssh = OpenSsh.create(directory, "ed25519");
    ssh.register(primary, derived);
    assertThat(connect(ssh)).contains(alice.login());

    primary.api(alice).delete("/api/v3/authorizations/" + issuer.path("id"));

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            getStatus(primary, derived, "/api/v3/user") == 401
                && connect(ssh).contains("Permission denied"));
    assertThat(primary.api(alice).get("/api/v3/authorizations")).hasSize(1);
  }

  @Test
  void recoversAdministratorOnlyWithKeyOfPrimaryNode() {
    String login = cluster.admin().login();
    assertThat(recoverAdmin(replica, login).stderr()).contains("node of the primary");
    assertThat(recoverAdmin(primary, alice.login()).stderr())
        .contains("not one of the active administrators");

    TestUser recovered =
        new TestUser(login, recoverAdmin(primary, login).requireSuccess().stdout().strip());

    assertThat(getStatus(primary, recovered, "/api/legate/v1/nodes")).isEqualTo(200);
  }

  @Test
  void reportsSuspensionsThatRemainAfterUnsuspend() {
    replica.api(cluster.admin()).put("/api/legate/v1/local-suspensions/" + bob.login(), null);
    assertThat(primary.runCli(cluster.admin(), "user", "unsuspend", bob.login()).output())
        .contains("Still suspended at bangalore");

    admin.put("/api/v3/users/" + bob.login() + "/suspended", null);
    assertThat(
            replica.runCli(cluster.admin(), "user", "unsuspend", "--local", bob.login()).output())
        .contains("Still suspended globally")
        .doesNotContain("bangalore");
  }

  @Test
  void answersRepeatedRenameAndDeletionOfTeam() {
    String teams = "/api/v3/orgs/org-" + alice.login() + "/teams";
    Map<String, String> headers = Map.of("Idempotency-Key", "once");
    admin.post("/api/v3/admin/organizations", Map.of("login", "org-" + alice.login()));
    admin.post(teams, Map.of("name", "old"));

    for (int attempt = 0; attempt < 2; attempt++) {
      admin.send("PATCH", teams + "/old", Map.of("name", "new"), headers).requireSuccess();
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      admin.send("DELETE", teams + "/new", null, headers).requireSuccess();
    }
  }

  @Test
  void confinesTokenToItsScopes() {
    TestProject project = cluster.createProject(alice);
    TestUser reader = createToken(alice, "read:repo", "user");
    StockGit git = StockGit.clone(directory, primary.remoteUrl(reader, project));
    git.commitFile("a.txt", "a", "Add a");

    assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/topic").output())
        .contains("lacks the scope repo");
    assertThat(
            primary
                .api(reader)
                .send("POST", "/api/v3/authorizations", Map.of("scopes", List.of("repo")))
                .status())
        .isEqualTo(403);
    TestUser scraper = createToken(cluster.admin(), "metrics");
    for (String path : List.of("/api/v3/users", "/api/v3/users/" + bob.login())) {
      assertThat(getStatus(primary, scraper, path)).isEqualTo(403);
      assertThat(getStatus(primary, reader, path)).isEqualTo(200);
    }
    assertThat(getStatus(primary, createToken(alice, "user"), project.apiPath(""))).isEqualTo(404);
    assertThat(getStatus(primary, createToken(cluster.admin(), "repo"), project.apiPath("")))
        .isEqualTo(404);
    assertThat(getStatus(primary, createToken(bob, "site_admin"), project.apiPath("")))
        .isEqualTo(404);
  }

  @Test
  void listsPrivateProjectOnlyForItsReaders() {
    TestProject project = cluster.createProject(alice);
    List<String> lists =
        List.of(
            "/api/v3/user/repos",
            "/api/v3/users/" + alice.login() + "/repos",
            "/api/v3/repositories?since="
                + (primary.api(alice).get(project.apiPath("")).path("id").asLong() - 1),
            "/api/v3/search/repositories?q=" + project.name());

    assertThat(lists).noneMatch(path -> listNames(bob, path).contains(project.fullName()));
    assertThat(lists).allMatch(path -> listNames(alice, path).contains(project.fullName()));

    primary.api(alice).patch(project.apiPath(""), Map.of("visibility", "internal"));
    assertThat(lists).allMatch(path -> listNames(bob, path).contains(project.fullName()));
    assertThat(primary.anonymousApi().send("GET", project.apiPath(""), null).status())
        .isEqualTo(401);
    primary.api(alice).patch(project.apiPath(""), Map.of("private", true));
  }

  @Test
  void derivesPermissionFromOrganizationAndTeams() {
    String login = "org-" + alice.login();
    String organization = "/api/v3/orgs/" + login;
    TestProject project = new TestProject(login, "Payments");
    admin.post("/api/v3/admin/organizations", Map.of("login", login, "admin", alice.login()));
    RestClient owner = replica.api(createToken(alice, "repo", "admin:org"));
    owner.post(organization + "/repos", Map.of("name", project.name()));
    owner.post(organization + "/teams", Map.of("name", "Core Team"));
    owner.put(organization + "/teams/core-team/memberships/" + bob.login(), null);
    assertThat(getPermission(project, bob)).isEqualTo("none");

    owner.patch(organization, Map.of("default_repository_permission", "read"));
    assertThat(getPermission(project, bob)).isEqualTo("read");

    owner.put(
        organization + "/teams/core-team/repos/" + login + "/PAYMENTS",
        Map.of("permission", "push"));
    assertThat(getPermission(project, bob)).isEqualTo("write");
    assertThat(listNames(bob, organization + "/repos")).containsExactly(project.fullName());
    assertThat(
            primary
                .api(createToken(bob, "admin:org"))
                .send("PUT", organization + "/memberships/" + bob.login(), Map.of("role", "admin"))
                .status())
        .isEqualTo(403);

    TestProject created = new TestProject(login, "created-by-member");
    primary.api(bob).post(organization + "/repos", Map.of("name", created.name()));
    owner.delete(organization + "/teams/core-team/memberships/" + bob.login());
    assertThat(getPermission(created, bob)).isEqualTo("admin");
    owner.put(organization + "/teams/core-team/memberships/" + bob.login(), null);

    owner.delete(organization + "/members/" + bob.login());
    assertThat(getPermission(created, bob)).isEqualTo("none");
    assertThat(getPermission(project, bob)).isEqualTo("none");
  }

  @Test
  void flagsWritesOfUserSuspendedDuringCutAndStopsThemLocally() {
    TestUser owner = cluster.createUser("owner");
    TestProject internal = cluster.createProject(owner);
    admin.patch(internal.apiPath(""), Map.of("visibility", "internal"));
    TrackedBranch main = new TrackedBranch(owner, internal, "main");
    main.push(replica);
    int number =
        main.fork("bangalore/topic").push(replica, "review.create").reviewNumbers().getFirst();
    cluster.awaitConvergence();
    TestProject project = cluster.createProject(alice, bob);
    StockGit git = StockGit.init(directory, replica.remoteUrl(bob, project));
    git.commitFile("a.txt", "a", "Add a");
    cluster.cutLinkAndAwaitDetection();
    admin.patch(internal.apiPath(""), Map.of("visibility", "private"));
    for (TestUser user : List.of(owner, bob)) {
      replica
          .api(user)
          .post(internal.apiPath("/issues/" + number + "/comments"), Map.of("body", "Text"));
    }
    git.run("push", "origin", "HEAD:refs/heads/bangalore/before");
    admin.put("/api/v3/users/" + bob.login() + "/suspended", null);
    git.run("push", "origin", "HEAD:refs/heads/bangalore/after");

    assertThat(
            replica
                .api(cluster.admin())
                .send("PUT", "/api/v3/users/" + bob.login() + "/suspended", null)
                .errorCode())
        .isEqualTo("site_disconnected");
    replica.runCli(cluster.admin(), "user", "suspend", "--local", bob.login()).requireSuccess();
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(replica.nodes())
                .allMatch(node -> getStatus(node, bob, "/api/v3/user") == 401));

    cluster.healLink();
    cluster.awaitConvergence();
    JsonNode flagged = admin.getAllPages(project.legateApiPath("/audit-log?flagged=true"));
    // The primary lacked both pushes when it suspended the user.
    assertThat(flagged.findValuesAsText("ref"))
        .containsExactly("refs/heads/bangalore/after", "refs/heads/bangalore/before");
    assertThat(flagged.at("/0/flags/0").asText()).isEqualTo("user_suspended");
    assertThat(admin.get(internal.legateApiPath("/audit-log?flagged=true")))
        .singleElement()
        .asString()
        .contains(bob.login(), "visibility_reduced");
    assertThat(
            admin
                .getAllPages(project.legateApiPath("/audit-log?per_page=1&actor=" + bob.login()))
                .findValuesAsText("ref"))
        .containsExactly("refs/heads/bangalore/after", "refs/heads/bangalore/before");
    assertThat(
            admin.get("/api/legate/v1/audit-log?actor=" + alice.login()).findValuesAsText("action"))
        .containsExactly("grant.set", "project.set");
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(
                    replica
                        .api(cluster.admin())
                        .getAllPages(
                            "/api/legate/v1/audit-log?flagged=true&per_page=1&actor=" + bob.login())
                        .findValuesAsText("project"))
                .containsExactlyInAnyOrder(
                    project.fullName(), project.fullName(), internal.fullName()));
    assertThat(
            WebSession.signIn(replica.url(), cluster.admin().token())
                .get("/-/audit?flagged=true")
                .body())
        .contains(project.fullName(), "refs/heads/bangalore/after");
  }

  @Test
  void keepsSessionsThroughCutAndRestartAndRedeemsLinkOnce() {
    cluster.cutLinkAndAwaitDetection();
    String link = replica.runCli(alice, "user", "sign-in").requireSuccess().stdout().strip();
    Map<String, String> form = Map.of("code", link.substring(link.indexOf('=') + 1));
    WebSession browser = new WebSession(replica.url());
    assertThat(browser.post("/login/link", form).statusCode()).isEqualTo(303);
    assertThat(new WebSession(replica.url()).post("/login/link", form).statusCode()).isEqualTo(403);

    cluster.killSite(replica);
    cluster.startSite(replica);

    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(browser.get("/").body()).contains(alice.login()));
    assertThat(getStatus(replica, alice, "/api/v3/user")).isEqualTo(200);
  }

  @Test
  void managesUsersKeysAndProjectsFromCommandLine() {
    String login = "cli-" + alice.login();
    primary.runCli(cluster.admin(), "user", "create", login).requireSuccess();
    TestUser user =
        new TestUser(
            login,
            primary
                .runCli(cluster.admin(), "user", "create-token", login)
                .requireSuccess()
                .stdout()
                .strip());
    Path key = directory.resolve("key");
    ProcessResult.run(
            new ProcessBuilder("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key.toString()),
            TestCluster.TIMEOUT)
        .requireSuccess();

    replica.runCli(user, "user", "add-key", key + ".pub").requireSuccess();
    replica.runCli(user, "project", "create", login + "/tools").requireSuccess();
    replica
        .runCli(user, "project", "grant", login + "/tools", bob.login(), "read")
        .requireSuccess();

    assertThat(
            ProcessResult.run(
                    new ProcessBuilder("ssh-keygen", "-l", "-f", key + ".pub"), TestCluster.TIMEOUT)
                .stdout())
        .contains(
            replica
                .api(user)
                .get("/api/v3/user/keys")
                .required(0)
                .required("fingerprint")
                .asText());
    assertThat(replica.runCli(bob, "project", "list").stdout()).contains(login + "/tools");
    assertThat(replica.runCli(bob, "project", "delete", "--yes", login + "/tools").stderr())
        .contains("needs admin permission");
  }

  private TestUser toHolder(JsonNode token) {
    return new TestUser(alice.login(), token.path("token").asText());
  }

  private String connect(OpenSsh ssh) {
    TestNode node = primary.node(0);
    return ssh.run("ssh", node, "-T", "git@" + node.url().getHost()).output();
  }

  private ProcessResult recoverAdmin(TestSite site, String login) {
    Path config = cluster.local().getDirectory().configFile(site.node(0).name());
    return site.runCli(
        new TestUser(login, "lost"), "node", "recover-admin", "--config=" + config, login);
  }

  private TestUser createToken(TestUser user, String... scopes) {
    JsonNode token =
        admin.post(
            "/api/v3/admin/users/" + user.login() + "/authorizations", Map.of("scopes", scopes));
    return new TestUser(user.login(), token.path("token").asText());
  }

  private List<String> listNames(TestUser user, String path) {
    return primary.api(user).get(path).findValuesAsText("full_name");
  }

  private String getPermission(TestProject project, TestUser user) {
    return admin
        .get(project.apiPath("/collaborators/" + user.login() + "/permission"))
        .path("permission")
        .asText();
  }

  private static int getStatus(Endpoint endpoint, TestUser user, String path) {
    return endpoint.api(user).send("GET", path, null).status();
  }
}
