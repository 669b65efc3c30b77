package dev.legate.testing.federation;

import static dev.legate.testing.federation.Rollbacks.healAndRejoin;
import static dev.legate.testing.federation.Rollbacks.rollBackUnnoticed;
import static dev.legate.testing.federation.Rollbacks.saveDisk;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A site is rolled back unnoticed and changes the catalog, which then has two histories. */
class CatalogRollbackTest {
  private static final String USERS_PATH = "/api/v3/admin/users";
  private static final String REPOS_PATH = "/api/v3/user/repos";

  @Test
  void projectsWithReusedIdsKeepTheirOwnContentAndHooks() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser admin = cluster.admin();
      RestClient api = frankfurt.api(admin);
      TestProject shared = cluster.createProject(admin);
      TestUser outsider = cluster.createUser("outsider");
      saveDisk(cluster, frankfurt);
      TestProject kept = cluster.createProject(admin);
      long projectId = api.get(kept.apiPath("")).path("id").asLong();
      long userId = api.post(USERS_PATH, Map.of("login", "kept")).path("id").asLong();
      cluster.awaitConvergence();

      rollBackUnnoticed(cluster, frankfurt);
      List<TrackedBranch> branches = new ArrayList<>();
      for (long reusedId : List.of(projectId, userId)) {
        TestProject lost = new TestProject(admin.login(), "lost" + branches.size());
        assertThat(
                api.post(REPOS_PATH, Map.of("name", lost.name(), "visibility", "internal"))
                    .path("id")
                    .asLong())
            .isEqualTo(reusedId);
        branches.add(new TrackedBranch(admin, lost, "frankfurt/private"));
        branches.getLast().tryPush(frankfurt, 2 << 20).requireAcknowledged();
      }
      addHook(frankfurt, admin, branches.getFirst().project());
      String lostCommitId =
          api.get(branches.getFirst().project().apiPath("/branches")).at("/0/commit/sha").asText();
      TestProject reviewed = branches.getFirst().project();
      TrackedBranch main = new TrackedBranch(admin, reviewed, "main");
      main.push(frankfurt);
      main.fork("frankfurt/topic").push(frankfurt, "review.create");
      JsonNode review = frankfurt.api(outsider).get(reviewed.apiPath("/pulls")).get(0);
      branches.add(main);
      branches.add(new TrackedBranch(admin, shared, "frankfurt/pending"));
      branches.getLast().push(frankfurt);
      branches.add(new TrackedBranch(admin, shared, "bangalore/pending"));
      branches.getLast().push(bangalore);
      healAndRejoin(cluster, frankfurt);

      assertThat(api.get(kept.apiPath("/hooks"))).isEmpty();
      for (TestSite site : cluster.sites()) {
        branches.forEach(branch -> branch.verifyContent(site));
        assertThat(site.api(admin).get(kept.apiPath("/branches"))).isEmpty();
        assertThat(site.api(admin).get(kept.apiPath("/pulls?state=all"))).isEmpty();
        JsonNode reviews = site.api(admin).get(reviewed.apiPath("/pulls"));
        assertThat(reviews).hasSize(1);
        assertThat(reviews.at("/0/head/sha")).isEqualTo(review.at("/head/sha"));
        assertThat(
                site.api(admin).get(reviewed.apiPath("/pulls/" + review.path("number") + "/files")))
            .isNotEmpty();
        assertThat(site.api(outsider).send("GET", reviewed.apiPath(""), null).status())
            .as("the outsider's status for the copy at %s", site.name())
            .isEqualTo(404);
      }
      bangalore.runCli(admin, "site", "verify").requireSuccess();
      for (TestSite site : List.of(bangalore, frankfurt)) {
        assertThat(
                site.api(admin)
                    .send("GET", kept.apiPath("/commits/" + lostCommitId), null)
                    .status())
            .as("the other project's commit at %s", site.name())
            .isEqualTo(404);
      }
    }
  }

  @Test
  void keepsWorkThatDependsOnOrphanedEditsOfTheCatalog() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      String restorePath =
          "/api/legate/v1/deleted-repos/%s/restore"
              .formatted(frankfurt.api(admin).get(project.apiPath("")).path("id"));
      frankfurt.api(admin).delete(project.apiPath(""));
      TestProject reopened = cluster.createProjectWithMain(admin);
      frankfurt.api(admin).patch(reopened.apiPath(""), Map.of("archived", true));
      TestProject reviewed = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, reviewed, "main");
      main.push(frankfurt);
      main.fork("frankfurt/topic").push(frankfurt, "review.create");
      cluster.awaitConvergence();
      bangalore
          .api(admin)
          .post(
              reviewed.apiPath("/hooks"),
              Map.of(
                  "events", List.of("pull_request"), "config", Map.of("url", receiver.getUrl())));
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      cluster.promoteSite(bangalore, frankfurt);
      frankfurt
          .runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      frankfurt.api(admin).post(restorePath, null);
      frankfurt.api(admin).patch(project.apiPath(""), Map.of("archived", false));
      new TrackedBranch(admin, project, "frankfurt/work").push(frankfurt);
      String commitId =
          frankfurt.api(admin).get(project.apiPath("/branches")).at("/0/commit/sha").asText();
      frankfurt.api(admin).patch(reopened.apiPath(""), Map.of("archived", false));
      new TrackedBranch(admin, reopened, "frankfurt/work").push(frankfurt);
      requestAndRemoveNewReviewer(frankfurt.api(admin), reviewed);

      cluster.healLink();
      cluster.rejoinSite(frankfurt);
      bangalore.api(admin).post(restorePath, null);
      cluster.awaitConvergence();

      for (TestSite site : cluster.sites()) {
        assertThat(
                site.api(admin).get(project.apiPath("/commits/" + commitId)).path("sha").asText())
            .isEqualTo(commitId);
        assertThat(site.api(admin).get(reopened.apiPath("")).path("archived").asBoolean()).isTrue();
        assertThat(
                site.api(admin)
                    .get(reopened.apiPath("/git/matching-refs/rescue"))
                    .findValuesAsText("ref"))
            .containsExactly("refs/rescue/frankfurt/heads/frankfurt/work");
      }
      for (String action : List.of("review_requested", "review_request_removed")) {
        assertThat(receiver.awaitBodyContaining(action))
            .as("the event %s, whose user is an orphan", action)
            .contains("\"requested_reviewer\":")
            .doesNotContain("\"truncated\":true");
      }
    }
  }

  @Test
  void rolledBackReplicaKeepsTheSettingsOfBothHistories() {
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

      rollBackUnnoticed(cluster, replica);
      addHook(replica, admin, second);
      cluster.primary().api(admin).post(USERS_PATH, Map.of("login", "carol"));
      TrackedBranch main = new TrackedBranch(admin, first, "main");
      main.push(cluster.primary());
      healAndRejoin(cluster, replica);

      main.verifyContent(replica);
      assertThat(replica.api(admin).get(first.apiPath("/hooks"))).hasSize(1);
      assertThat(replica.api(admin).get(second.apiPath("/hooks"))).hasSize(1);
      assertThat(replica.api(admin).get(third.apiPath("/hooks"))).isEmpty();
      assertThat(replica.api(bob).send("GET", "/api/v3/user", null).status()).isIn(401, 403);
    }
  }

  private static void requestAndRemoveNewReviewer(RestClient api, TestProject project) {
    api.post(USERS_PATH, Map.of("login", "reviewer"));
    api.put(project.apiPath("/collaborators/reviewer"), Map.of());
    JsonNode number = api.get(project.apiPath("/pulls")).at("/0/number");
    for (String method : List.of("POST", "DELETE")) {
      api.send(
              method,
              project.apiPath("/pulls/" + number + "/requested_reviewers"),
              Map.of("reviewers", List.of("reviewer")))
          .requireSuccess();
    }
  }

  private static void addHook(TestSite site, TestUser user, TestProject project) {
    site.api(user)
        .post(
            project.apiPath("/hooks"),
            Map.of("active", false, "config", Map.of("url", site.url().toString())));
  }
}
