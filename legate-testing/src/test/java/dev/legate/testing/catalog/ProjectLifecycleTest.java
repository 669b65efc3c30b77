package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProjectLifecycleTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("owner");
  private final TestProject project = cluster.createProject(owner);
  private final RestClient primary = cluster.primary().api(owner);
  private final RestClient replica = cluster.replica().api(owner);
  private StockGit git;
  private String commitId;

  @BeforeEach
  void createCommit(@TempDir Path directory) {
    git = StockGit.init(directory, cluster.replica().remoteUrl(owner, project));
    commitId = git.commitFile("a.txt", "a", "Add a");
  }

  @Test
  void refusesPushesWhileArchived() {
    replica.patch(project.apiPath(""), Map.of("archived", true));
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> replica.get(project.apiPath("")).path("archived").asBoolean());
    assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/bangalore/a").output())
        .contains("archived");

    replica.patch(project.apiPath(""), Map.of("archived", false));
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a");
  }

  @Test
  void deliversPushesToOldNameAfterRenameDuringCut() {
    cluster.cutLinkAndAwaitDetection();
    primary.patch(project.apiPath(""), Map.of("name", "renamed"));
    primary.delete(project.legateApiPath("/former-names/" + project.fullName()));
    primary.post("/api/v3/user/repos", Map.of("name", project.name()));
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a");
    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(
            primary
                .get(new TestProject(owner.login(), "renamed").apiPath("/branches"))
                .findValuesAsText("sha"))
        .containsExactly(commitId);
    assertThat(primary.get(project.apiPath("/branches"))).isEmpty();
  }

  @Test
  void completesDeletionOnlyAfterReplicaHasDeliveredItsWrites() {
    long id = primary.get(project.apiPath("")).path("id").asLong();
    git.run("push", "origin", "HEAD:refs/heads/bangalore/base");
    String tipId = git.commitFile("a.txt", "b", "Change a");
    cluster.cutLinkAndAwaitDetection();
    assertThat(primary.send("DELETE", project.apiPath(""), null).status()).isEqualTo(202);
    String output =
        git.run(
                "push",
                "-o",
                "review.create",
                "-o",
                "review.target=bangalore/base",
                "origin",
                "HEAD:refs/heads/bangalore/a")
            .stderr();
    int number = PushReport.parseReviewNumbers(output).getFirst();
    replica.post(project.apiPath("/issues/" + number + "/comments"), Map.of("body", "Late"));
    assertThat(primary.get(project.apiPath("")).path("lifecycle").asText()).isEqualTo("deleting");

    cluster.healLink();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> replica.send("GET", project.apiPath(""), null).status() == 404);
    assertThat(git.tryRun("fetch", "origin").stderr()).contains("deleted with changes of yours");
    assertThat(WebSession.signIn(cluster.replica().url(), owner.token()).get("/").body())
        .contains(
            "refs/heads/bangalore/a",
            "comment on review #" + number,
            "was deleted with project " + id);
    String otherUrl = cluster.replica().remoteUrl(owner, cluster.createProject(owner));
    assertThat(git.run("push", otherUrl, "HEAD:refs/heads/bangalore/b").stderr())
        .contains("refs/heads/bangalore/a in " + project.fullName() + " was deleted");
    cluster
        .primary()
        .api(cluster.admin())
        .post("/api/legate/v1/deleted-repos/" + id + "/restore", null);
    assertThat(primary.get("/api/legate/v1/rescue-notices")).isEmpty();
    assertThat(primary.get(project.apiPath("/branches")).findValuesAsText("sha"))
        .containsExactly(tipId, commitId);
  }

  @Test
  void commitsFileOnceForRepeatedIdempotencyKey() {
    Map<String, String> body = Map.of("message", "Add a", "content", "YQ==");
    Map<String, String> headers = Map.of("Idempotency-Key", "add-a");
    String path = project.apiPath("/contents/a.txt");

    JsonNode first = replica.send("PUT", path, body, headers).requireSuccess().json();
    JsonNode second = replica.send("PUT", path, body, headers).requireSuccess().json();

    assertThat(second).isEqualTo(first);
    assertThat(replica.get(project.apiPath("/commits"))).hasSize(1);
  }

  @Test
  void answersRepeatedRenameAndDeletionLikeTheFirstRequest() {
    Map<String, String> headers = Map.of("Idempotency-Key", "once");
    Map<String, String> rename = Map.of("name", "renamed");
    String path = project.apiPath("");
    String newPath = new TestProject(owner.login(), "renamed").apiPath("");

    // Each node of a local cluster has its own SSH port, and any node can answer.
    Supplier<JsonNode> sendRename =
        () ->
            ((ObjectNode) replica.send("PATCH", path, rename, headers).requireSuccess().json())
                .without("ssh_url");
    JsonNode first = sendRename.get();
    assertThat(sendRename.get()).isEqualTo(first);
    replica.delete(project.legateApiPath("/former-names/" + project.fullName()));
    replica.post("/api/v3/user/repos", Map.of("name", project.name()));
    assertThat(sendRename.get()).isEqualTo(first);

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> primary.send("DELETE", newPath, null, headers).requireSuccess().status() == 204);
    assertThat(primary.send("DELETE", newPath, null, headers).status()).isEqualTo(204);
    assertThat(primary.send("DELETE", newPath, null).status()).isEqualTo(404);
    assertThat(primary.get(path).path("lifecycle").asText()).isEqualTo("active");
  }
}
