package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.federation.Rollbacks.awaitRecovery;
import static dev.legate.testing.federation.Rollbacks.countStartedRecoveries;
import static dev.legate.testing.federation.Rollbacks.healAndAwaitRecovery;
import static dev.legate.testing.federation.Rollbacks.rollBackDuringCut;
import static dev.legate.testing.federation.Rollbacks.saveDisk;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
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
