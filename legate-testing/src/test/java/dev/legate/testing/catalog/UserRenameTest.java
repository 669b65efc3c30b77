package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserRenameTest {
  private final TestCluster cluster = TestCluster.shared();
  private final RestClient admin = cluster.primary().api(cluster.admin());
  private final TestUser owner = cluster.createUser("asha");
  private final TestUser writer = cluster.createUser("ben");
  private final TestProject project = cluster.createProjectWithMain(owner, writer);
  private final RestClient ownerApi = cluster.primary().api(owner);
  private final RestClient writerApi = cluster.primary().api(writer);

  @TempDir Path directory;

  @Test
  void projectsFollowTheUserAndNobodyElseGetsTheFormerLogin() {
    StockGit git = StockGit.clone(directory, cluster.primary().remoteUrl(owner, project));
    String newLogin = "new-" + owner.login();

    cluster
        .replica()
        .runCli(cluster.admin(), "user", "rename", owner.login(), newLogin)
        .requireSuccess();

    syncPrimaryNodes();
    assertThat(git.run("push", "origin", "HEAD:refs/heads/topic").output())
        .contains(newLogin + "/" + project.name());
    assertThat(ownerApi.get("/api/v3/user/repos").findValuesAsText("full_name"))
        .containsExactly(newLogin + "/" + project.name());
    Map<String, String> formerLogin =
        Map.of("login", owner.login().toUpperCase(Locale.ROOT), "admin", writer.login());
    assertThat(
            List.of(
                admin.send("POST", "/api/v3/admin/users", formerLogin),
                admin.send("POST", "/api/v3/admin/organizations", formerLogin),
                admin.send("PATCH", "/api/v3/admin/users/" + writer.login(), formerLogin)))
        .allSatisfy(response ->
            assertThat(response.errorMessage()).contains("is a former login of " + newLogin));

    renameUser(newLogin, owner.login());
    assertThat(ownerApi.get(project.apiPath("")).path("full_name").asText())
        .isEqualTo(project.fullName());
  }

  @Test
  void renamedContributorCannotApproveOrPassAStatus() {
    StockGit git = StockGit.clone(directory, cluster.primary().remoteUrl(owner, project));
    git.commitFile("a.txt", "a", "Add a");
    git.run("push", "origin", "HEAD:refs/heads/topic", "-o", "review.create");
    String headId = git.commitFile("b.txt", "b", "Add b");
    git.run("push", cluster.primary().remoteUrl(writer, project), "HEAD:topic");
    String reviewPath =
        project.apiPath("/pulls/" + ownerApi.get(project.apiPath("/pulls")).at("/0/number"));
    ownerApi.put(
        project.apiPath("/branches/main/protection"),
        Map.of(
            "required_pull_request_reviews",
            Map.of(),
            "required_status_checks",
            Map.of("contexts", List.of("ci"))));

    for (TestUser user : List.of(owner, writer)) {
      renameUser(user.login(), "new-" + user.login());
    }
    TestProject renamed = new TestProject("new-" + owner.login(), project.name());
    String renamedPath = reviewPath.replace(project.fullName(), renamed.fullName());
    writerApi.post(renamedPath + "/reviews", Map.of("event", "APPROVE"));
    for (RestClient api : List.of(ownerApi, writerApi)) {
      api.post(renamed.apiPath("/statuses/" + headId), Map.of("state", "success", "context", "ci"));
    }

    assertThat(ownerApi.send("PUT", renamedPath + "/merge", Map.of()).errorMessage())
        .contains("0 of 1 required approvals", "the required status ci is missing");
  }

  @Test
  void renamedCodeOwnerKeepsItsRequestsAndItsApprovalCounts() {
    StockGit git = StockGit.clone(directory, cluster.primary().remoteUrl(owner, project));
    git.commitFile("CODEOWNERS", "* @" + writer.login(), "Add an owner");
    git.run("push", "origin", "HEAD:main");
    ownerApi.put(
        project.apiPath("/branches/main/protection"),
        Map.of("required_pull_request_reviews", Map.of("require_code_owner_reviews", true)));
    git.commitFile("a.txt", "a", "Add a");
    git.run("push", "origin", "HEAD:refs/for/main%r=" + writer.login());
    String reviewPath =
        project.apiPath("/pulls/" + ownerApi.get(project.apiPath("/pulls")).at("/0/number"));

    renameUser(writer.login(), "new-" + writer.login());

    assertThat(
            writerApi
                .get("/api/v3/search/issues?q=review-requested:@me")
                .path("total_count")
                .asInt())
        .isEqualTo(1);
    writerApi.post(reviewPath + "/reviews", Map.of("event", "APPROVE"));
    assertThat(ownerApi.get(reviewPath).path("requested_reviewers")).isEmpty();
    ownerApi.put(reviewPath + "/merge", Map.of());
  }

  @Test
  void renamedReporterCanStillFailAStatusAndKeepsItsAuditEntries() {
    StockGit git = StockGit.clone(directory, cluster.primary().remoteUrl(writer, project));
    String headId = git.commitFile("a.txt", "a", "Add a");
    git.run("push", "origin", "HEAD:refs/heads/topic", "-o", "review.create");
    String reviewPath =
        project.apiPath("/pulls/" + ownerApi.get(project.apiPath("/pulls")).at("/0/number"));
    Map<String, ?> check = Map.of("context", "ci", "reporters", List.of(writer.login()));
    ownerApi.put(
        project.apiPath("/branches/main/protection"),
        Map.of("required_status_checks", Map.of("checks", List.of(check))));
    String statusPath = project.apiPath("/statuses/" + headId);
    writerApi.post(statusPath, Map.of("state", "success", "context", "ci"));

    renameUser(writer.login(), "new-" + writer.login());
    writerApi.post(statusPath, Map.of("state", "failure", "context", "ci"));

    assertThat(ownerApi.send("PUT", reviewPath + "/merge", Map.of()).errorMessage())
        .contains("ci reports failure");
    assertThat(
            ownerApi
                .get(project.legateApiPath("/audit-log?actor=new-" + writer.login()))
                .toString())
        .contains("refs/heads/topic");
  }

  private void renameUser(String login, String newLogin) {
    admin.patch("/api/v3/admin/users/" + login, Map.of("login", newLogin));
    syncPrimaryNodes();
  }

  /** Listing the users updates a node's copy of the catalog. */
  private void syncPrimaryNodes() {
    cluster.primary().nodes().forEach(node -> node.api(cluster.admin()).get("/api/v3/users"));
  }
}
