package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditThroughCutTest {
  private static final Map<String, Object> HOOK =
      Map.of("active", false, "config", Map.of("url", "http://127.0.0.1/hook"));

  private final TestCluster cluster = TestCluster.shared();
  private final RestClient admin = cluster.primary().api(cluster.admin());
  private final TestUser user = cluster.createUser("asha");

  @Test
  void listsCreationOfProjectThatPrecedesOlderRecordOfReplica() {
    TestProject earlier = cluster.createProject(user);
    cluster.cutLinkAndAwaitDetection();
    cluster.replica().api(user).post(earlier.apiPath("/hooks"), HOOK);
    cluster.primary().api(user).post("/api/v3/user/repos", Map.of("name", "later"));
    healLink();

    assertThat(
            admin
                .getAllPages(
                    new TestProject(user.login(), "later").legateApiPath("/audit-log?per_page=1"))
                .findValuesAsText("action"))
        .contains("project.set");
  }

  @Test
  void keepsFlagAfterItsAuthorLeavesTheTeam(@TempDir Path directory) {
    TestProject project = new TestProject("org-" + user.login(), "ledger");
    String organization = "/api/v3/orgs/" + project.owner();
    String membership = organization + "/teams/payments/memberships/" + user.login();
    String grant = organization + "/teams/payments/repos/" + project.fullName();
    admin.post("/api/v3/admin/organizations", Map.of("login", project.owner()));
    admin.post(organization + "/repos", Map.of("name", project.name()));
    admin.post(organization + "/teams", Map.of("name", "payments"));
    admin.put(membership, Map.of());
    admin.put(grant, Map.of("permission", "write"));
    cluster.awaitConvergence();
    StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
    git.commitFile("file", "text", "Add a file");

    cluster.cutLinkAndAwaitDetection();
    admin.delete(grant);
    git.run("push", "origin", "HEAD:refs/heads/bangalore/late");
    healLink();
    admin.delete(membership);

    assertFlagged(project, "grant_reduced");
  }

  @Test
  void keepsFlagOfATransferAfterALaterGrant(@TempDir Path directory) {
    TestUser owner = cluster.createUser("ben");
    TestProject project = cluster.createProject(user);
    TestProject transferred = new TestProject(owner.login(), project.name());
    StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
    git.commitFile("file", "text", "Add a file");
    cluster.cutLinkAndAwaitDetection();
    admin.post(project.apiPath("/transfer"), Map.of("new_owner", owner.login()));
    git.run("push", "origin", "HEAD:refs/heads/bangalore/late");
    healLink();

    admin.put(transferred.apiPath("/collaborators/" + user.login()), Map.of("permission", "push"));

    assertFlagged(transferred, "project_transferred");
  }

  @Test
  void everySiteFlagsExactlyTheWritesThatThePrimaryLacked(@TempDir Path directory) {
    TestProject project = cluster.createProject(user);
    StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
    git.commitFile("file", "text", "Add a file");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/delivered");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    // By its time, this push is like a later one after a revocation by a fast clock.
    git.run("push", "origin", "HEAD:refs/heads/bangalore/concurrent");
    admin.put("/api/v3/users/" + user.login() + "/suspended", null);
    healLink();

    String path = project.legateApiPath("/audit-log?flagged=true");
    for (RestClient site : List.of(admin, cluster.replica().api(cluster.admin()))) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(site.getAllPages(path).findValuesAsText("ref"))
                  .containsExactly("refs/heads/bangalore/concurrent"));
    }
  }

  @Test
  void flagsWebhookOfSuspendedUser() {
    TestProject project = cluster.createProject(user);
    cluster.cutLinkAndAwaitDetection();
    admin.put("/api/v3/users/" + user.login() + "/suspended", null);
    cluster.replica().api(user).post(project.apiPath("/hooks"), HOOK);
    healLink();

    assertFlagged(project, "user_suspended");
  }

  @Test
  void deactivatesOnlyTheHookThatARemovedUserCreatedDuringTheCut(@TempDir Path directory)
      throws IOException {
    TestProject project = cluster.createProject(cluster.admin());
    String memberPath = project.apiPath("/collaborators/" + user.login());
    admin.put(memberPath, Map.of("permission", "admin"));
    RestClient replicaAdmin = cluster.replica().api(cluster.admin());
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(cluster.admin(), project));
    try (WebhookReceiver earlier = new WebhookReceiver();
        WebhookReceiver late = new WebhookReceiver()) {
      String earlierPath = createReplicaHook(project, earlier);
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      admin.delete(memberPath);
      String privateId = git.commitFile("file", "private", "Push after the removal");
      git.run("push", "origin", "main");
      String latePath = createReplicaHook(project, late);
      // Another user's edit does not adopt the hook.
      replicaAdmin.patch(latePath, Map.of("active", true, "events", List.of("push", "create")));
      healLink();

      earlier.awaitBodyContaining(privateId);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !replicaAdmin.get(latePath).path("active").asBoolean());
      assertThat(replicaAdmin.get(latePath).path("revoked_editor").asText())
          .isEqualTo(user.login());
      assertThat(replicaAdmin.get(earlierPath).path("active").asBoolean()).isTrue();

      replicaAdmin.patch(latePath, Map.of("active", true));
      String laterId = git.commitFile("file", "later", "Push after the adoption");
      git.run("push", "origin", "main");
      late.awaitBodyContaining(laterId);
      assertThat(late.listPushedIds("refs/heads/main")).containsExactly(laterId);
    }
  }

  private String createReplicaHook(TestProject project, WebhookReceiver receiver) {
    Map<String, ?> hook = Map.of("config", Map.of("url", receiver.getUrl()));
    JsonNode created = cluster.replica().api(user).post(project.apiPath("/hooks"), hook);
    return project.apiPath("/hooks/" + created.path("id"));
  }

  @Test
  void flagsThreadResolutionOfSuspendedUser(@TempDir Path directory) {
    TestProject project = cluster.createProject(user);
    RestClient replica = cluster.replica().api(user);
    StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
    git.commitFile("file", "first\n", "Add a file");
    git.run("push", "origin", "main");
    String headId = git.commitFile("file", "second\n", "Change the file");
    git.run("push", "origin", "HEAD:refs/for/main");
    int number = replica.get(project.apiPath("/pulls")).at("/0/number").asInt();
    JsonNode comment =
        replica.post(
            project.apiPath("/pulls/" + number + "/comments"),
            Map.of("body", "Why?", "commit_id", headId, "path", "file", "line", 1));
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    admin.put("/api/v3/users/" + user.login() + "/suspended", null);
    replica.put(
        project.legateApiPath(
            "/reviews/%d/threads/%d/resolution".formatted(number, comment.path("id").asLong())),
        null);
    healLink();

    assertFlagged(project, "user_suspended");
    assertThat(
            admin
                .getAllPages(project.legateApiPath("/audit-log?flagged=true"))
                .findValuesAsText("action"))
        .contains("review.resolution");
  }

  private void healLink() {
    cluster.healLink();
    cluster.awaitConvergence();
  }

  private void assertFlagged(TestProject project, String flag) {
    assertThat(listFlags(project.legateApiPath("/audit-log"))).containsExactly(flag);
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(listFlags("/api/legate/v1/audit-log")).containsExactly(flag));
  }

  private List<String> listFlags(String path) {
    return admin
        .getAllPages(path + "?flagged=true&actor=" + user.login())
        .findValues("flags")
        .stream()
        .flatMap(JsonNode::valueStream)
        .map(JsonNode::asText)
        .toList();
  }
}
