package dev.legate.testing.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.server.http.Json;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Signs in through oidc-provider, a certified OpenID Connect implementation. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SingleSignOnTest {
  @TempDir static Path directory;
  private static Process provider;
  private static TestCluster cluster;
  private static RestClient admin;

  @BeforeAll
  static void startProviderAndCluster() throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "client-secret\r\n");
    provider =
        new ProcessBuilder(
                "node",
                "src/test/node/identity-provider.js",
                secretFile.toString(),
                getAccountFile().toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config(
                "catalog.oidc.issuer",
                requireNonNull(
                    provider.inputReader(UTF_8).readLine(),
                    "The provider did not start; run npm ci"))
            .config("catalog.oidc.clientId", "legate")
            .config("catalog.oidc.clientSecretFile", secretFile.toString())
            .start();
    admin = cluster.primary().api(cluster.admin());
  }

  @AfterAll
  static void stopProviderAndCluster() {
    provider.destroy();
    cluster.close();
  }

  @Test
  void createsUserAndMirrorsGroupsInTeams() throws Exception {
    admin.post("/api/v3/admin/organizations", Map.of("login", "cindral"));
    admin.post(
        "/api/v3/orgs/cindral/teams", Map.of("name", "payments", "external_group", "eng-payments"));
    String members = "/api/v3/orgs/cindral/teams/payments/members";

    HttpResponse<String> page =
        signIn(
            Map.of(
                "sub",
                "1",
                "preferred_username",
                "priya@example.com",
                "groups",
                List.of("eng-payments")));
    assertThat(page.uri()).hasPath("/projects");
    assertThat(page.body()).contains("priya");
    assertThat(admin.get(members).findValuesAsText("login")).containsExactly("priya");

    assertThat(signIn(Map.of("sub", "1", "preferred_username", "renamed")).body())
        .contains("priya");
    assertThat(admin.get(members)).isEmpty();
    assertThat(admin.get("/api/v3/orgs/cindral/members").findValuesAsText("login"))
        .containsExactly("admin");
  }

  @Test
  void keepsTeamsAndGrantsUnlessTheTokenShowsThatTheUserLeft() throws Exception {
    admin.post("/api/v3/admin/organizations", Map.of("login", "tervane"));
    admin.post("/api/v3/orgs/tervane/repos", Map.of("name", "ledger"));
    for (String team : List.of("first", "second")) {
      admin.post("/api/v3/orgs/tervane/teams", Map.of("name", team, "external_group", team));
    }
    assertTeamAfterSignIn(Map.of("groups", List.of("first")), "first");
    String collaborator = "/api/v3/repos/tervane/ledger/collaborators/meera";
    admin.put(collaborator, Map.of("permission", "write"));

    assertTeamAfterSignIn(Map.of("groups", "first"), "first");
    assertTeamAfterSignIn(
        Map.of(
            "_claim_names", Map.of("groups", "src1"),
            "_claim_sources",
                Map.of("src1", Map.of("endpoint", "https://graph.example.com/groups"))),
        "first");
    assertTeamAfterSignIn(Map.of("groups", List.of("second")), "second");
    assertThat(signIn(Map.of("sub", "6", "preferred_username", "meera")).statusCode())
        .isEqualTo(200);
    assertTeamAfterSignIn(Map.of("groups", List.of("second")), "second");

    assertThat(admin.get(collaborator + "/permission").path("permission").asText())
        .isEqualTo("write");

    assertThat(
            signIn(Map.of("sub", "6", "preferred_username", "meera", "groups", List.of("other")))
                .statusCode())
        .isEqualTo(200);
    assertThat(admin.get(collaborator + "/permission").path("permission").asText())
        .isEqualTo("none");
  }

  @Test
  void linksExistingAccountOnlyByVerifiedEmail() throws Exception {
    admin.post("/api/v3/admin/users", Map.of("login", "jonas", "email", "jonas@example.com"));
    Map<String, Object> claims =
        new HashMap<>(
            Map.of("sub", "2", "preferred_username", "jonas", "email", "jonas@example.com"));

    assertThat(signIn(claims).statusCode()).isEqualTo(403);
    assertThat(signIn(Map.of("sub", "3", "preferred_username", "admin")).statusCode())
        .isEqualTo(403);

    claims.put("email_verified", true);
    assertThat(signIn(claims).uri()).hasPath("/projects");
  }

  @Test
  void givesNoSecondAccountTheAddressOfACodeOwner() throws Exception {
    admin.post("/api/v3/admin/users", Map.of("login", "lena", "email", "lena@example.com"));

    for (String login : List.of("lena.vogel", "namesake")) {
      assertThat(
              signIn(
                      Map.of(
                          "sub",
                          login,
                          "preferred_username",
                          login,
                          "email",
                          "lena@example.com",
                          "email_verified",
                          true))
                  .uri())
          .hasPath("/projects");
    }

    List<String> logins = admin.getAllPages("/api/v3/users").findValuesAsText("login");
    assertThat(logins)
        .map(login -> admin.get("/api/v3/users/" + login).path("email").asText())
        .containsOnlyOnce("lena@example.com");
    assertThat(logins).contains("lena", "namesake").doesNotContain("lena.vogel");
  }

  @Test
  void signsInKnownUserDuringCut() throws Exception {
    Map<String, Object> claims = Map.of("sub", "4", "preferred_username", "arjun");
    assertThat(signIn(claims).statusCode()).isEqualTo(200);
    cluster.cutLinkAndAwaitDetection();
    try {
      assertThat(signIn(claims).uri()).hasPath("/projects");
      assertThat(signIn(Map.of("sub", "5", "preferred_username", "newcomer")).statusCode())
          .isEqualTo(503);
    } finally {
      cluster.recoverFromFaults();
    }
  }

  @Test
  void endsGrantsOfRemovedMemberWhomAnOmittedClaimHadAlreadyRemoved() throws Exception {
    joinMirroredTeam("omitted");
    admin.post("/api/v3/orgs/org-omitted/repos", Map.of("name", "ledger"));
    String collaborator = "/api/v3/repos/org-omitted/ledger/collaborators/omitted";
    admin.put(collaborator, Map.of("permission", "admin"));
    assertThat(signIn(Map.of("sub", "omitted", "preferred_username", "omitted")).uri())
        .hasPath("/projects");

    admin.delete("/api/v3/orgs/org-omitted/members/omitted");

    assertThat(admin.get(collaborator + "/permission").path("permission").asText())
        .isEqualTo("none");
  }

  @Test
  void endsGrantsThatAnOmittedClaimKeptButNotLaterGrants() throws Exception {
    String collaborator = "/api/v3/repos/org-former/%s/collaborators/former";
    joinMirroredTeam("former");
    for (String name : List.of("ledger", "later")) {
      admin.post("/api/v3/orgs/org-former/repos", Map.of("name", name));
    }
    admin.put(collaborator.formatted("ledger"), Map.of("permission", "admin"));
    assertThat(signIn(Map.of("sub", "former", "preferred_username", "former")).uri())
        .hasPath("/projects");
    admin.put(collaborator.formatted("later"), Map.of("permission", "write"));

    signInWithGroups(cluster.replica(), "former", List.of("other"));

    assertThat(List.of("ledger", "later"))
        .map(name -> admin.get(collaborator.formatted(name) + "/permission"))
        .map(response -> response.path("permission").asText())
        .as("permissions on ledger and later")
        .containsExactly("none", "write");
  }

  @Test
  void keepsGrantThatWasRepeatedAfterAnOmittedClaim() throws Exception {
    joinMirroredTeam("repeated");
    createProjectWithGrant("repeated", "ledger");
    signInWithoutGroups(cluster.replica(), "repeated");
    admin.put(getCollaboratorPath("repeated", "ledger"), Map.of("permission", "write"));

    signInWithGroups(cluster.replica(), "repeated", List.of("other"));

    assertThat(getPermission("repeated", "ledger")).as("repeated grant").isEqualTo("write");
  }

  @Test
  void endsRetainedGrantInDeletedProject() throws Exception {
    joinMirroredTeam("revived");
    long projectId = createProjectWithGrant("revived", "ledger");
    signInWithoutGroups(cluster.replica(), "revived");
    createProjectWithGrant("revived", "later");
    admin.delete("/api/v3/repos/org-revived/ledger");

    signInWithGroups(cluster.replica(), "revived", List.of("other"));
    admin.post("/api/legate/v1/deleted-repos/" + projectId + "/restore", null);

    assertThat(getPermission("revived", "ledger")).as("retained grant").isEqualTo("none");
    assertThat(getPermission("revived", "later")).isEqualTo("write");
  }

  @Test
  void endsGrantsAfterACutDespiteALaterOmittedClaim() throws Exception {
    for (String login : List.of("confirmed", "same-site", "other-site")) {
      joinMirroredTeam(login);
      createProjectWithGrant(login, "ledger");
    }
    cluster.cutLinkAndAwaitDetection();
    try {
      signInWithGroups(cluster.replica(), "confirmed", List.of("other"));
      signInWithGroups(cluster.primary(), "confirmed", List.of("confirmed"));
      signInWithoutGroups(cluster.primary(), "confirmed");
      signInWithGroups(cluster.replica(), "same-site", List.of("other"));
      signInWithoutGroups(cluster.replica(), "same-site");
      signInWithGroups(cluster.replica(), "other-site", List.of("other"));
      signInWithoutGroups(cluster.primary(), "other-site");
    } finally {
      cluster.recoverFromFaults();
    }

    await()
        .atMost(Duration.ofSeconds(40))
        .untilAsserted(() ->
            assertThat(List.of("same-site", "other-site", "confirmed"))
                .map(login -> getPermission(login, "ledger"))
                .as("grants after the cut")
                .containsExactly("none", "none", "write"));
  }

  @Test
  void readsStringWithSpaceAsOneGroup() throws Exception {
    joinMirroredTeam("spaced");

    signInWithGroups(cluster.replica(), "spaced", "Domain Users");

    assertThat(listTeamMembers("spaced")).isEmpty();
  }

  @Test
  void appliesRemovalAfterCutUnlessALaterSignInSupersedesIt() throws Exception {
    joinMirroredTeam("returned");
    joinMirroredTeam("departed");
    cluster.cutLinkAndAwaitDetection();
    try {
      signInWithGroups(cluster.replica(), "returned", List.of("other"));
      signInWithGroups(cluster.primary(), "returned", List.of("returned"));
      signInWithGroups(cluster.replica(), "departed", List.of("other"));
    } finally {
      cluster.recoverFromFaults();
    }

    // Claims are delivered in the order in which their users were created.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(listTeamMembers("departed")).isEmpty());
    assertThat(listTeamMembers("returned")).containsExactly("returned");
  }

  @Test
  void movesUserBetweenTeamsAfterACutDespiteARemovalFromAThirdTeam() throws Exception {
    String teams = "/api/v3/orgs/org-mover/teams";
    joinMirroredTeam("mover");
    admin.post(teams, Map.of("name", "next", "external_group", "mover-next"));
    admin.post(teams, Map.of("name", "third"));
    admin.put(teams + "/third/memberships/mover", Map.of());
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    try {
      signInWithGroups(cluster.replica(), "mover", List.of("mover-next"));
      cluster.primary().api(cluster.admin()).delete(teams + "/third/memberships/mover");
    } finally {
      cluster.recoverFromFaults();
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(listTeamMembers("mover")).isEmpty());
    assertThat(admin.get(teams + "/next/members").findValuesAsText("login"))
        .containsExactly("mover");
  }

  @Test
  void movesUserBetweenTeamsAfterACutDespiteADemotion() throws Exception {
    String organization = "/api/v3/orgs/org-demoted";
    joinMirroredTeam("demoted");
    admin.post(organization + "/teams", Map.of("name", "next", "external_group", "demoted-next"));
    admin.put(organization + "/memberships/demoted", Map.of("role", "admin"));
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    try {
      signInWithGroups(cluster.replica(), "demoted", List.of("demoted-next"));
      cluster
          .primary()
          .api(cluster.admin())
          .put(organization + "/memberships/demoted", Map.of("role", "member"));
    } finally {
      cluster.recoverFromFaults();
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(listTeamMembers("demoted")).isEmpty());
    assertThat(admin.get(organization + "/teams/next/members").findValuesAsText("login"))
        .containsExactly("demoted");
  }

  @Test
  void ignoresGroupsThatSpentACutInTheNetworkAfterALaterSignIn() throws Exception {
    joinMirroredTeam("late");
    admin.post(
        "/api/v3/orgs/org-late/teams", Map.of("name", "next", "external_group", "late-next"));
    signInWithGroups(cluster.replica(), "late", List.of("other"));
    cluster.awaitConvergence();
    cluster.cutLink();
    try {
      signInWithGroups(cluster.replica(), "late", List.of("late"));
      signInWithGroups(cluster.primary(), "late", List.of("late-next"));
    } finally {
      cluster.recoverFromFaults();
    }
    cluster.awaitConvergence();

    await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(listTeamMembers("late")).isEmpty());
  }

  @Test
  void ordersSignInsWhileTheProvidersClockIsAheadOfThePrimarys() throws Exception {
    joinMirroredTeam("ahead");
    admin.post(
        "/api/v3/orgs/org-ahead/teams", Map.of("name", "next", "external_group", "ahead-next"));
    signInWithGroups(cluster.replica(), "ahead", List.of("other"));
    cluster.awaitConvergence();
    cluster.cutLink();
    try {
      signInWithGroups(cluster.replica(), "ahead", List.of("ahead"));
      signIn(
          cluster.primary(),
          Map.of("sub", "ahead", "groups", List.of("ahead-next"), "clock_offset_millis", 55_000));
    } finally {
      cluster.recoverFromFaults();
    }
    cluster.awaitConvergence();

    await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(listTeamMembers("ahead")).isEmpty());
    // The provider's clock is right again, so this sign-in has an earlier time than the last one.
    signInWithGroups(cluster.replica(), "ahead", List.of("ahead"));
    assertThat(listTeamMembers("ahead")).containsExactly("ahead");
  }

  /** Both the attempt that the cut has delayed and its repeat reach the primary. */
  @Test
  void repeatedReportDoesNotSupersedeTheNextSignIn() throws Exception {
    joinMirroredTeam("twice");
    cluster.awaitConvergence();
    cluster.cutLink();
    try {
      signIn(Map.of("sub", "twice", "groups", List.of("other"), "clock_offset_millis", 55_000));
    } finally {
      cluster.recoverFromFaults();
    }
    await()
        .during(Duration.ofSeconds(5))
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(listTeamMembers("twice")).isEmpty());
    cluster.awaitConvergence();

    signInWithGroups(cluster.replica(), "twice", List.of("twice"));

    assertThat(listTeamMembers("twice")).containsExactly("twice");
  }

  @Test
  void undoesRemovalByAnEarlierSignInOfTheSameCut() throws Exception {
    joinMirroredTeam("back");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    try {
      signInWithGroups(cluster.primary(), "back", List.of("other"));
      assertThat(listTeamMembers("back")).isEmpty();
      signInWithGroups(cluster.replica(), "back", List.of("back"));
    } finally {
      cluster.recoverFromFaults();
    }

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(listTeamMembers("back")).containsExactly("back"));
  }

  @Test
  void deletedUserSignsInOnlyOnceProvisionedAgain() throws Exception {
    String usersPath = "/api/v3/scim/v2/Users";
    Map<String, String> resource = Map.of("userName", "rehire");
    Map<String, Object> claims = Map.of("sub", "rehire", "preferred_username", "rehire");
    RestClient api = cluster.primary().api(cluster.admin());
    String firstId = api.post(usersPath, resource).path("id").asText();
    assertThat(signIn(cluster.primary(), claims).statusCode()).isEqualTo(200);
    api.delete(usersPath + "/" + firstId);
    assertThat(signIn(cluster.primary(), claims).body()).contains("account is suspended");

    api.post(usersPath, resource);

    assertThat(signIn(cluster.primary(), claims).body()).contains("data-user=\"rehire");
  }

  @Test
  void linksAProvisionedUserWhoseSessionEndsWithItsDeactivation() throws Exception {
    String path =
        "/api/v3/scim/v2/Users/"
            + admin
                .post("/api/v3/scim/v2/Users", Map.of("userName", "dana+it@example.com"))
                .path("id")
                .asText();
    CookieManager cookies = new CookieManager();
    HttpResponse<String> page =
        signIn(
            cluster.primary(),
            Map.of("sub", "dana", "preferred_username", "Dana+it@example.com"),
            cookies);
    assertThat(page.body()).contains("data-user=\"dana-it\"");

    for (boolean active : List.of(false, true)) {
      admin.put(path, Map.of("userName", "dana+it@example.com", "active", active));
    }

    try (HttpClient browser =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .cookieHandler(cookies)
            .build()) {
      assertThat(browser.send(page.request(), HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(303);
    }
  }

  @Test
  void appliesASignInAtARecoveringPrimaryAfterItsRecovery() throws Exception {
    TestSite primary = cluster.primary();
    Path backup = directory.resolve("backup");
    joinMirroredTeam("restored");
    signInWithGroups(primary, "restored", List.of("other"));
    primary.runCli(cluster.admin(), "backup", "create", backup.toString()).requireSuccess();
    signInWithGroups(primary, "restored", List.of("restored"));
    cluster.awaitConvergence();
    cluster.cutLink();
    try {
      cluster.restoreSite(primary, backup);
      cluster.startNode(primary.node(0));
      await().atMost(TestCluster.TIMEOUT).until(() -> admin.isAvailable("/api/legate/v1/status"));
      var _ =
          signIn(
              primary,
              Map.of(
                  "sub", "restored", "preferred_username", "restored", "groups", List.of("other")));
      // Long enough for several attempts to deliver the report.
      Thread.sleep(Duration.ofSeconds(5));
    } finally {
      cluster.healLink();
      cluster.promoteSite(primary);
    }
    cluster.awaitConvergence();

    await()
        .atMost(Duration.ofSeconds(40))
        .untilAsserted(() -> assertThat(listTeamMembers("restored")).isEmpty());
  }

  @Test
  void rejectsCallbackThatThisBrowserDidNotStart() {
    HttpResponse<String> response =
        new WebSession(cluster.replica().url()).get("/login/oidc/callback?code=a&state=b");

    assertThat(response.statusCode()).isEqualTo(403);
  }

  /** Needs a cluster of its own, as all tests share one client address. */
  @Test
  void limitsFailedSignInsWithoutLockingOutValidTokens() {
    List<Integer> statuses =
        IntStream.range(0, 45)
            .mapToObj(index ->
                cluster
                    .primary()
                    .api(new TestUser("nobody", "invalid-" + index))
                    .send("GET", "/api/v3/user", null)
                    .status())
            .toList();

    assertThat(statuses).startsWith(401).containsOnly(401, 429);
    assertThat(admin.send("GET", "/api/v3/user", null).status()).isEqualTo(200);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void namesAlternativeWhenProviderIsUnreachable() throws Exception {
    provider.destroyForcibly().waitFor();

    assertThat(signIn(Map.of()).body()).contains("legate user sign-in");
  }

  private static void assertTeamAfterSignIn(Map<String, Object> groupClaims, String expectedTeam)
      throws IOException, InterruptedException {
    Map<String, Object> claims = new HashMap<>(groupClaims);
    claims.putAll(Map.of("sub", "6", "preferred_username", "meera"));
    assertThat(signIn(claims).uri()).hasPath("/projects");
    assertThat(
            admin
                .get("/api/v3/orgs/tervane/teams/" + expectedTeam + "/members")
                .findValuesAsText("login"))
        .containsExactly("meera");
  }

  /** Creates a user in a team of a new organization, which mirrors the group {@code login}. */
  private static void joinMirroredTeam(String login) throws IOException, InterruptedException {
    admin.post("/api/v3/admin/organizations", Map.of("login", "org-" + login));
    admin.post(
        "/api/v3/orgs/org-" + login + "/teams", Map.of("name", "team", "external_group", login));
    cluster.awaitConvergence();
    signInWithGroups(cluster.replica(), login, List.of(login));
    assertThat(listTeamMembers(login)).containsExactly(login);
  }

  /** Returns the ID of a new project in the organization of {@code login}, who can write to it. */
  private static long createProjectWithGrant(String login, String name) {
    long projectId =
        admin
            .post("/api/v3/orgs/org-" + login + "/repos", Map.of("name", name))
            .path("id")
            .asLong();
    admin.put(getCollaboratorPath(login, name), Map.of("permission", "write"));
    return projectId;
  }

  private static String getCollaboratorPath(String login, String projectName) {
    return "/api/v3/repos/org-%s/%s/collaborators/%s".formatted(login, projectName, login);
  }

  private static String getPermission(String login, String projectName) {
    return admin
        .get(getCollaboratorPath(login, projectName) + "/permission")
        .path("permission")
        .asText();
  }

  private static void signInWithoutGroups(TestSite site, String login)
      throws IOException, InterruptedException {
    assertThat(signIn(site, Map.of("sub", login, "preferred_username", login)).uri())
        .hasPath("/projects");
  }

  private static List<String> listTeamMembers(String login) {
    return admin.get("/api/v3/orgs/org-" + login + "/teams/team/members").findValuesAsText("login");
  }

  private static void signInWithGroups(TestSite site, String login, Object groups)
      throws IOException, InterruptedException {
    assertThat(
            signIn(site, Map.of("sub", login, "preferred_username", login, "groups", groups)).uri())
        .hasPath("/projects");
  }

  private static HttpResponse<String> signIn(Map<String, Object> claims)
      throws IOException, InterruptedException {
    return signIn(cluster.replica(), claims);
  }

  private static HttpResponse<String> signIn(TestSite site, Map<String, Object> claims)
      throws IOException, InterruptedException {
    return signIn(site, claims, new CookieManager());
  }

  /** Follows all redirects in a new browser, and returns the last response. */
  private static HttpResponse<String> signIn(
      TestSite site, Map<String, Object> claims, CookieManager cookies)
      throws IOException, InterruptedException {
    Json.MAPPER.writeValue(getAccountFile().toFile(), claims);
    try (HttpClient browser =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .cookieHandler(cookies)
            .build()) {
      URI url = site.url().resolve("/login/oidc?return_to=/projects");
      // The flow has more redirects than HttpClient follows by itself.
      for (int redirectCount = 0; redirectCount < 10; redirectCount++) {
        HttpResponse<String> response =
            browser.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
        Optional<String> location = response.headers().firstValue("Location");
        if (location.isEmpty()) {
          return response;
        }
        url = url.resolve(location.get());
      }
      throw new AssertionError("Redirect loop at " + url);
    }
  }

  private static Path getAccountFile() {
    return directory.resolve("account.json");
  }
}
