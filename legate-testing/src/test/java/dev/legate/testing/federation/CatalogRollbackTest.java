package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.federation.Rollbacks.awaitRecovery;
import static dev.legate.testing.federation.Rollbacks.countStartedRecoveries;
import static dev.legate.testing.federation.Rollbacks.healAndAwaitRecovery;
import static dev.legate.testing.federation.Rollbacks.rollBackDuringCut;
import static dev.legate.testing.federation.Rollbacks.saveDisk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;

/** A site is rolled back during a cut and changes the catalog, which then has two histories. */
class CatalogRollbackTest {
  private static final String USERS_PATH = "/api/v3/admin/users";

  @Test
  void rolledBackPrimaryFinishesItsRecoveryWithAStoppedCatalog() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject shared = cluster.createProject(admin);
      saveDisk(cluster, primary);
      TestProject lost = cluster.createProject(admin);
      long reusedId = primary.api(admin).get(lost.apiPath("")).path("id").asLong();
      for (int index = 0; index < 10; index++) {
        primary.api(admin).post(USERS_PATH, Map.of("login", "lost" + index));
      }
      cluster.awaitConvergence();
      new TrackedBranch(admin, lost, "bangalore/private").push(replica);
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, primary);
      String keptPath =
          "/api/v3/repos/"
              + primary
                  .api(admin)
                  .post("/api/v3/user/repos", Map.of("name", "kept"))
                  .path("full_name")
                  .asText();
      assertThat(primary.api(admin).get(keptPath).path("id").asLong()).isEqualTo(reusedId);
      TrackedBranch pending = new TrackedBranch(admin, shared, "bangalore/pending");
      pending.push(replica);
      healAndAwaitRecovery(cluster, primary);

      pending.verifyContent(primary);
      assertThat(replica.api(admin).get("/api/legate/v1/status").findValuesAsText("project"))
          .as("stopped projects")
          .doesNotContain(shared.fullName());
      replica
          .runCli(admin, "site", "resume", shared.fullName(), "--use-primary-history")
          .requireSuccess();

      // This push has a catalog version that the primary has yet to reach.
      pending.push(replica);
      adoptPrimaryCatalog(replica, admin, lost);
      awaitReplacement(cluster, List.of(replica));
      pending.verifyContent(primary);
    }
  }

  @Test
  void replicasAdoptTheCatalogOfARolledBackPrimaryAndKeepItsLostProjects() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestSite bangalore = cluster.site("bangalore");
      TestUser admin = cluster.admin();
      TestProject shared = cluster.createProject(admin);
      saveDisk(cluster, primary);
      TestProject lost = cluster.createProject(admin);
      long reusedId = primary.api(admin).get(lost.apiPath("")).path("id").asLong();
      TestProject withUserId = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, lost, "main");
      main.tryPush(primary, 2 << 20).requireAcknowledged();
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, primary);
      JsonNode kept = primary.api(admin).post("/api/v3/user/repos", Map.of("name", "kept"));
      assertThat(kept.path("id").asLong()).isEqualTo(reusedId);
      for (int index = 0; index < 10; index++) {
        primary.api(admin).post(USERS_PATH, Map.of("login", "kept" + index));
      }
      TrackedBranch atPrimary = new TrackedBranch(admin, shared, "main");
      atPrimary.push(primary);
      main.fork("bangalore/private").push(bangalore, "review.create");
      String lostCommitId =
          bangalore.api(admin).get(lost.apiPath("/pulls")).at("/0/head/sha").asText();
      addHook(bangalore, admin, shared);
      addHook(bangalore, admin, lost);
      healAndAwaitRecovery(cluster, primary);
      TrackedBranch pending = new TrackedBranch(admin, shared, "bangalore/pending");
      pending.push(bangalore);

      var refused = bangalore.runCli(admin, "site", "recover", "--use-primary-catalog");
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.stderr()).contains(lost.fullName(), withUserId.fullName());
      List<TestSite> replicas = List.of(bangalore, cluster.site("austin"));
      // This recovery waits for the catalog version of the primary's push.
      replicas.getLast().api(admin).post("/api/legate/v1/recovery", Map.of());
      replicas.forEach(replica -> adoptPrimaryCatalog(replica, admin, lost, withUserId));
      awaitReplacement(cluster, replicas);

      assertThat(countStartedRecoveries(cluster, primary)).isOne();
      assertThat(bangalore.api(admin).get(shared.apiPath("/hooks"))).hasSize(1);
      assertThat(bangalore.api(admin).get(getApiPath(kept) + "/hooks")).isEmpty();
      List<String> rescuePaths =
          primary
              .api(admin)
              .get("/api/v3/user/repos")
              .valueStream()
              .filter(project ->
                  project.path("description").asText().equals("Rescued from " + lost.fullName()))
              .filter(project -> project.path("private").asBoolean())
              .map(CatalogRollbackTest::getApiPath)
              .toList();
      assertThat(rescuePaths).hasSize(1);
      for (TestSite site : cluster.sites()) {
        pending.verifyContent(site);
        atPrimary.verifyContent(site);
        var api = site.api(admin);
        assertThat(api.get(getApiPath(kept) + "/branches")).isEmpty();
        assertThat(api.send("GET", getApiPath(kept) + "/commits/" + lostCommitId, null).status())
            .isEqualTo(404);
        JsonNode reviews = api.get(rescuePaths.getFirst() + "/pulls");
        assertThat(reviews).hasSize(1);
        assertThat(reviews.at("/0/head/sha").asText()).isEqualTo(lostCommitId);
        assertThat(api.get(rescuePaths.getFirst() + "/pulls/" + reviews.at("/0/number") + "/files"))
            .isNotEmpty();
      }
    }
  }

  @Test
  void projectThatIsDeletedOnlyInThePrimaryCatalogMustBeRescued() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject restored = cluster.createProject(admin);
      TestProject deleted = cluster.createProject(admin);
      long restoredId = primary.api(admin).get(restored.apiPath("")).path("id").asLong();
      primary.api(admin).delete(restored.apiPath(""));
      primary.api(admin).delete(deleted.apiPath(""));
      saveDisk(cluster, primary);
      primary.api(admin).post("/api/legate/v1/deleted-repos/" + restoredId + "/restore", null);
      primary.api(admin).patch(restored.apiPath(""), Map.of("archived", false));
      cluster.awaitConvergence();
      new TrackedBranch(admin, restored, "bangalore/work").push(replica);
      String commitId =
          replica.api(admin).get(restored.apiPath("/branches")).at("/0/commit/sha").asText();
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, primary);
      primary.api(admin).post(USERS_PATH, Map.of("login", "kept"));
      healAndAwaitRecovery(cluster, primary);

      var refused = replica.runCli(admin, "site", "recover", "--use-primary-catalog");
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.stderr()).contains(restored.fullName()).doesNotContain(deleted.fullName());
      adoptPrimaryCatalog(replica, admin, restored);
      awaitReplacement(cluster, List.of(replica));

      for (TestSite site : cluster.sites()) {
        JsonNode projects = site.api(admin).get("/api/v3/user/repos");
        assertThat(projects).hasSize(1);
        JsonNode commit = site.api(admin).get(getApiPath(projects.get(0)) + "/commits/" + commitId);
        assertThat(commit.path("sha").asText()).isNotEmpty().isEqualTo(commitId);
      }
    }
  }

  @Test
  void replacementKeepsRevocationsAndReconcilesLifecycles() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver();
        AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
      TestSite primary = cluster.primary();
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      var api = primary.api(admin);
      TestProject archived = cluster.createProject(admin);
      TestProject deleted = cluster.createProject(admin);
      TestProject reopened = cluster.createProject(admin);
      TestUser revoked = cluster.createUser("revoked");
      TestUser suspended = cluster.createUser("suspended");
      TestUser removed = cluster.createUser("removed");
      TestUser operator = createSiteAdmin(primary, admin, "operator");
      String grantPath = archived.apiPath("/collaborators/" + removed.login());
      api.put(grantPath, Map.of("permission", "push"));
      TestProject reviewed = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, reviewed, "main");
      main.push(primary);
      main.fork("frankfurt/topic").push(primary, "review.create");
      main.fork("frankfurt/leak").push(primary);
      String leakedId =
          api.get(reviewed.apiPath("/git/refs/heads/frankfurt/leak")).at("/object/sha").asText();
      api.delete(reviewed.apiPath("/git/refs/heads/frankfurt/leak"));
      String purgesPath = reviewed.legateApiPath("/purges");
      api.put(purgesPath + "/" + leakedId, Map.of());
      api.patch(reopened.apiPath(""), Map.of("archived", true));
      saveDisk(cluster, primary);
      replica
          .api(admin)
          .post(
              reviewed.apiPath("/hooks"),
              Map.of(
                  "events", List.of("pull_request"), "config", Map.of("url", receiver.getUrl())));
      revokeToken(primary, admin, revoked);
      api.put("/api/legate/v1/local-suspensions/" + suspended.login(), null);
      api.delete(grantPath);
      api.patch(archived.apiPath(""), Map.of("archived", true));
      api.delete(deleted.apiPath(""));
      api.patch(reopened.apiPath(""), Map.of("archived", false));
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, primary);
      revokeToken(primary, admin, operator);
      api.post(USERS_PATH, Map.of("login", "reviewer"));
      api.put(reviewed.apiPath("/collaborators/reviewer"), Map.of());
      JsonNode number = api.get(reviewed.apiPath("/pulls")).at("/0/number");
      for (String method : List.of("POST", "DELETE")) {
        api.send(
                method,
                reviewed.apiPath("/pulls/" + number + "/requested_reviewers"),
                Map.of("reviewers", List.of("reviewer")))
            .requireSuccess();
      }
      healAndAwaitRecovery(cluster, primary);

      // The stopped catalog withholds the reviewer and the operator's revocation from the replica.
      for (String action : List.of("review_requested", "review_request_removed")) {
        softly
            .assertThat(receiver.awaitBodyContaining(action))
            .as(action)
            .contains("\"requested_reviewer\":")
            .doesNotContain("\"truncated\":true");
      }
      String statePointer = "/0/sites/" + primary.name();
      softly
          .assertThat(replica.api(admin).get(purgesPath).at(statePointer).asText())
          .isIn("pending", "removed");
      softly
          .assertThat(replica.api(operator).get(purgesPath).at(statePointer).asText())
          .isEqualTo("unreachable");
      adoptPrimaryCatalog(replica, admin);
      awaitReplacement(cluster, List.of(replica));

      softly
          .assertThat(primary.api(suspended).send("GET", "/api/v3/user", null).status())
          .isIn(401, 403);
      for (TestSite site : cluster.sites()) {
        softly
            .assertThat(site.api(revoked).send("GET", "/api/v3/user", null).status())
            .isEqualTo(401);
        softly
            .assertThat(site.api(removed).send("GET", archived.apiPath(""), null).status())
            .isEqualTo(404);
        for (TestProject project : List.of(archived, deleted, reopened)) {
          waitUntil(
              "the archiving of " + project.fullName(), () -> isArchived(site, admin, project));
        }
      }
    }
  }

  @Test
  void revokedTokenCannotVerifyWhileTheCatalogIsStopped() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestUser admin = cluster.admin();
      TestUser operator = createSiteAdmin(primary, admin, "operator");
      saveDisk(cluster, primary);
      primary.api(admin).post(USERS_PATH, Map.of("login", "lost"));
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, primary);
      revokeToken(primary, admin, operator);
      healAndAwaitRecovery(cluster, primary);

      var api = cluster.replica().api(operator);
      String path = "/api/legate/v1/sites/" + primary.name();
      assertThat(List.of("/verify", "/verify-content"))
          .map(check -> api.send("POST", path + check, null).status())
          .as("statuses of site verify")
          .containsOnly(403);
    }
  }

  @Test
  void refusesRescueOfProjectWhoseDeletionIsUndelivered() {
    TestCluster cluster = TestCluster.shared();
    TestUser admin = cluster.admin();
    TestProject project = cluster.createProject(cluster.createUser("owner"));
    var api = cluster.primary().api(admin);
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    // The backlog delays the deletion beyond the first requests that cross the link.
    for (int index = 0; index < 40; index++) {
      api.patch(project.apiPath(""), Map.of("description", index + "x".repeat(900)));
    }
    api.delete(project.apiPath(""));
    cluster.setBandwidth(200_000);
    cluster.healLink();

    String path = project.legateApiPath("/outbox/resume?history=primary");
    int status =
        await()
            .atMost(TestCluster.TIMEOUT)
            .pollInterval(Duration.ofMillis(1))
            .until(
                () -> cluster.replica().api(admin).send("POST", path, null).status(),
                code -> code < 503);

    assertThat(status).isIn(404, 409);
  }

  @Test
  void rolledBackReplicaWhoseRecoveryWaitsForTheCatalogKeepsItsSettings() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject first = cluster.createProject(admin);
      TestProject second = cluster.createProject(admin);
      TestProject third = cluster.createProject(admin);
      TestUser bob = cluster.createUser("bob");
      cluster.awaitConvergence();
      String suspensionPath = "/api/legate/v1/local-suspensions/" + bob.login();
      replica.api(admin).put(suspensionPath, null);
      replica.api(admin).delete(suspensionPath);
      cluster.awaitConvergence();
      // This hook's record precedes the fork, but is unacknowledged on the saved disk.
      cluster.cutLinkAndAwaitDetection();
      addHook(replica, admin, third);
      cluster.killSite(replica);
      cluster.saveDisk(replica.node(0));
      cluster.healLink();
      cluster.startSite(replica);
      long hookId = replica.api(admin).get(third.apiPath("/hooks")).at("/0/id").asLong();
      replica.api(admin).delete(third.apiPath("/hooks/" + hookId));
      replica.api(admin).put(suspensionPath, null);
      addHook(replica, admin, first);
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, replica);
      addHook(replica, admin, second);
      // This push needs a catalog version that the stopped catalog never reaches.
      cluster.primary().api(admin).post(USERS_PATH, Map.of("login", "carol"));
      TrackedBranch main = new TrackedBranch(admin, first, "main");
      main.push(cluster.primary());
      cluster.healLink();
      waitUntil(
          "the recovery to wait for the push",
          () ->
              replica
                  .api(admin)
                  .get("/api/legate/v1/status")
                  .path("recoveryWaitReason")
                  .asText()
                  .contains(first.fullName()));

      replica.runCli(admin, "site", "recover", "--use-primary-catalog").requireSuccess();
      awaitReplacement(cluster, List.of(replica));

      main.verifyContent(replica);
      assertThat(replica.api(admin).get(first.apiPath("/hooks"))).hasSize(1);
      assertThat(replica.api(admin).get(second.apiPath("/hooks"))).hasSize(1);
      assertThat(replica.api(admin).get(third.apiPath("/hooks"))).isEmpty();
      assertThat(replica.api(bob).send("GET", "/api/v3/user", null).status()).isIn(401, 403);
    }
  }

  private static String getApiPath(JsonNode project) {
    return "/api/v3/repos/" + project.path("full_name").asText();
  }

  private static boolean isArchived(TestSite site, TestUser user, TestProject project) {
    return site.api(user).get(project.apiPath("")).path("lifecycle").asText().equals("archived")
        && new TrackedBranch(user, project, site.name() + "/" + UUID.randomUUID())
            .tryPush(site, TrackedBranch.SMALL_PUSH_BYTES)
            .toString()
            .contains("read-only");
  }

  private static TestUser createSiteAdmin(TestSite site, TestUser admin, String login) {
    var api = site.api(admin);
    api.post(USERS_PATH, Map.of("login", login));
    api.put("/api/v3/users/" + login + "/site_admin", null);
    String path = USERS_PATH + "/" + login + "/authorizations";
    JsonNode token = api.post(path, Map.of("scopes", List.of("site_admin")));
    return new TestUser(login, token.path("token").asText());
  }

  private static void revokeToken(TestSite site, TestUser admin, TestUser user) {
    String path = USERS_PATH + "/" + user.login() + "/authorizations";
    site.api(admin).delete(path + "/" + site.api(admin).get(path).at("/0/id"));
  }

  private static void addHook(TestSite site, TestUser user, TestProject project) {
    site.api(user)
        .post(
            project.apiPath("/hooks"),
            Map.of("active", false, "config", Map.of("url", site.url().toString())));
  }

  private static void adoptPrimaryCatalog(
      TestSite replica, TestUser admin, TestProject... lostProjects) {
    for (TestProject project : lostProjects) {
      replica
          .runCli(admin, "site", "resume", project.fullName(), "--use-primary-history")
          .requireSuccess();
    }
    replica.runCli(admin, "site", "recover", "--use-primary-catalog").requireSuccess();
  }

  private static void awaitReplacement(TestCluster cluster, List<TestSite> replicas) {
    TestUser admin = cluster.admin();
    replicas.forEach(replica -> awaitRecovery(cluster, replica));
    replicas.getFirst().api(admin).post(USERS_PATH, Map.of("login", "later"));
    cluster.awaitConvergence();
    cluster.primary().runCli(admin, "site", "verify").requireSuccess();
  }
}
