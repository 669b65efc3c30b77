package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
import org.kohsuke.github.GHEventPayload;
import org.kohsuke.github.GHEventPayload.Push.PushCommit;

class WebhookContentTest {
  private final TestCluster cluster = TestCluster.shared();
  private final RestClient admin = cluster.primary().api(cluster.admin());
  private final TestUser user = cluster.createUser("asha");

  @TempDir Path directory;

  @Test
  void marksShortenedCommitMessage() throws IOException {
    TestProject project = cluster.createProject(user);
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      admin.post(project.apiPath("/hooks"), Map.of("config", Map.of("url", receiver.getUrl())));
      StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(user, project));
      git.commitFile("file", "text", "x".repeat(9000));
      git.run("push", "origin", "main");

      assertThat(receiver.awaitDeliveries(200, 1).getLast().body()).contains("\"truncated\":true");
    }
  }

  @Test
  void sendsOrganizationNoPushFromWhileAnotherOwnedTheProject() throws IOException {
    TestProject project = new TestProject("org-" + user.login(), "ledger");
    admin.post("/api/v3/admin/organizations", Map.of("login", project.owner()));
    admin.post("/api/v3/orgs/" + project.owner() + "/repos", Map.of("name", project.name()));
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      admin.post(
          "/api/v3/orgs/" + project.owner() + "/hooks",
          Map.of("config", Map.of("url", receiver.getUrl())));
      StockGit git =
          StockGit.init(directory, cluster.primary().remoteUrl(cluster.admin(), project));
      String firstId = pushCommit(git, "first");
      receiver.awaitDeliveries(200, 1);

      admin.post(project.apiPath("/transfer"), Map.of("new_owner", user.login()));
      pushCommit(git, "private");
      admin.post(project.apiPath("/transfer"), Map.of("new_owner", project.owner()));
      String lastId = pushCommit(git, "last");

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> receiver.listPushedIds("refs/heads/main").contains(lastId));
      assertThat(receiver.listPushedIds("refs/heads/main")).containsExactly(firstId, lastId);
    }
  }

  @Test
  void sendsOrganizationTheBacklogThatArrivesAfterTheTransfer() throws IOException {
    String organization = "org-" + user.login();
    admin.post("/api/v3/admin/organizations", Map.of("login", organization));
    TestProject project = cluster.createProject(user);
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      admin.post(
          "/api/v3/orgs/" + organization + "/hooks",
          Map.of("config", Map.of("url", receiver.getUrl())));
      StockGit git =
          StockGit.init(directory, cluster.primary().remoteUrl(cluster.admin(), project));
      git.run("remote", "add", "replica", cluster.replica().remoteUrl(cluster.admin(), project));
      pushCommit(git, "private");
      cluster.awaitConvergence();

      cluster.cutLinkAndAwaitDetection();
      git.run("push", "replica", "HEAD:refs/heads/bangalore/earlier");
      admin.post(project.apiPath("/transfer"), Map.of("new_owner", organization));
      git.run("push", "replica", "HEAD:refs/heads/bangalore/later");
      cluster.healLink();

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !receiver.listPushedIds("refs/heads/bangalore/later").isEmpty());
      assertThat(receiver.listPushedIds("refs/heads/bangalore/earlier")).hasSize(1);
      assertThat(receiver.listPushedIds("refs/heads/main")).as("earlier owner's pushes").isEmpty();
    }
  }

  @Test
  void sendsOrganizationNoEarlierPushOfThePrimaryThatACutDelayed() throws IOException {
    String organization = "org-" + user.login();
    admin.post("/api/v3/admin/organizations", Map.of("login", organization));
    TestProject project = cluster.createProject(user);
    cluster.awaitConvergence();
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      cluster
          .replica()
          .api(cluster.admin())
          .post(
              "/api/v3/orgs/" + organization + "/hooks",
              Map.of("config", Map.of("url", receiver.getUrl())));
      StockGit git =
          StockGit.init(directory, cluster.primary().remoteUrl(cluster.admin(), project));

      cluster.cutLinkAndAwaitDetection();
      pushCommit(git, "private");
      admin.post(project.apiPath("/transfer"), Map.of("new_owner", organization));
      String laterId = pushCommit(git, "transferred");
      cluster.healLink();

      var _ = receiver.awaitBodyContaining(laterId);
      assertThat(receiver.listPushedIds("refs/heads/main")).containsExactly(laterId);
    }
  }

  @Test
  void listsCommitsOfNewBranchThatReachedMainDuringACut() throws IOException {
    TestProject project = cluster.createProject(user);
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(user, project));
    pushCommit(git, "first");
    cluster.awaitConvergence();
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      cluster
          .replica()
          .api(user)
          .post(project.apiPath("/hooks"), Map.of("config", Map.of("url", receiver.getUrl())));
      cluster.cutLinkAndAwaitDetection();
      String commitId = git.commitFile("file", "second", "Change the file");
      git.run("push", "origin", "HEAD:refs/heads/frankfurt/topic");
      git.run("push", "origin", "main");
      cluster.healLink();

      assertThat(receiver.awaitDeliveries(200, 2))
          .map(delivery -> delivery.parseAs(GHEventPayload.Push.class))
          .allSatisfy(push ->
              assertThat(push.getCommits()).map(PushCommit::getSha).containsExactly(commitId));
    }
  }

  @Test
  void reportsRenameOfTargetButNotOfSource() throws IOException {
    TestProject project = createProjectWithReview();
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      createReviewHook(admin, project, receiver);

      admin.post(
          project.apiPath("/branches/frankfurt/topic/rename"),
          Map.of("new_name", "frankfurt/work"));
      admin.post(
          project.apiPath("/branches/frankfurt/base/rename"), Map.of("new_name", "frankfurt/next"));
      admin.patch(getPullPath(project), Map.of("state", "closed"));

      List<GHEventPayload.PullRequest> events =
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(
                  () ->
                      receiver.awaitDeliveries(200, 1).stream()
                          .map(delivery -> delivery.parseAs(GHEventPayload.PullRequest.class))
                          .toList(),
                  received -> received.getLast().getAction().equals("closed"));
      assertThat(events).map(GHEventPayload::getAction).containsExactly("edited", "closed");
      assertThat(events.getFirst().getChanges().getBase().getRef().getFrom())
          .isEqualTo("frankfurt/base");
      assertThat(events.getFirst().getPullRequest().getBase().getRef()).isEqualTo("frankfurt/next");
    }
  }

  @Test
  void namesReviewerWhoseAccountWasCreatedInACut() throws IOException {
    TestProject project = createProjectWithReview();
    cluster.awaitConvergence();
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      createReviewHook(cluster.replica().api(user), project, receiver);
      cluster.cutLinkAndAwaitDetection();
      String login = "ben-" + user.login();
      admin.post("/api/v3/admin/users", Map.of("login", login));
      admin.put(project.apiPath("/collaborators/" + login), Map.of());
      for (String method : List.of("POST", "DELETE")) {
        admin
            .send(
                method,
                getPullPath(project) + "/requested_reviewers",
                Map.of("reviewers", List.of(login)))
            .requireSuccess();
      }

      cluster.healLink();

      assertThat(receiver.awaitDeliveries(200, 2))
          .allSatisfy(delivery ->
              assertThat(delivery.body())
                  .doesNotContain("\"truncated\":true")
                  .contains("\"requested_reviewer\":", login));
    }
  }

  private TestProject createProjectWithReview() {
    TestProject project = cluster.createProject(user);
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(user, project));
    pushCommit(git, "first");
    git.run("push", "origin", "HEAD:refs/heads/frankfurt/base");
    git.commitFile("file", "second", "Change the file");
    git.run("push", "origin", "HEAD:refs/heads/frankfurt/topic");
    admin.post(
        project.apiPath("/pulls"),
        Map.of("title", "Topic", "head", "frankfurt/topic", "base", "frankfurt/base"));
    return project;
  }

  private String getPullPath(TestProject project) {
    return project.apiPath("/pulls/" + admin.get(project.apiPath("/pulls")).at("/0/number"));
  }

  private static void createReviewHook(
      RestClient api, TestProject project, WebhookReceiver receiver) {
    api.post(
        project.apiPath("/hooks"),
        Map.of("events", List.of("pull_request"), "config", Map.of("url", receiver.getUrl())));
  }

  @CanIgnoreReturnValue
  private static String pushCommit(StockGit git, String content) {
    String commitId = git.commitFile("file", content, "Change the file");
    git.run("push", "origin", "main");
    return commitId;
  }
}
