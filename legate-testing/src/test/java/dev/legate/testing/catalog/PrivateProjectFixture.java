package dev.legate.testing.catalog;

import dev.legate.cli.client.RestClient;
import dev.legate.server.http.Route;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** An organization's private project, with a review and comments by its owner. */
final class PrivateProjectFixture {
  /** Occurs in the project's name and in all of its content. */
  static final String SECRET = "classified";

  private static final String TEXT = SECRET + " ledger";

  final TestCluster cluster;
  final List<TestNode> nodes;
  final RestClient admin;
  final TestUser owner;
  final TestProject project;
  private final int reviewNumber;
  private final String inlineCommentId;
  private final String generalCommentId;

  PrivateProjectFixture(
      TestCluster cluster, Function<TestProject, List<TestNode>> nodeSelector, Path directory) {
    this.cluster = cluster;
    admin = cluster.primary().api(cluster.admin());
    owner = cluster.createUser("owner");
    project = new TestProject("org-" + owner.login(), SECRET + "-ledger");
    admin.post(
        "/api/v3/admin/organizations", Map.of("login", project.owner(), "admin", owner.login()));
    RestClient api = cluster.primary().api(owner);
    api.post("/api/v3/orgs/" + project.owner() + "/teams", Map.of("name", "1"));
    api.post("/api/v3/orgs/" + project.owner() + "/repos", Map.of("name", project.name()));
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(owner, project));
    git.commitFile("README.md", TEXT, TEXT);
    git.run("push", "origin", "main");
    git.commitFile("a.txt", TEXT, TEXT);
    reviewNumber =
        PushReport.parseReviewNumbers(git.run("push", "origin", "HEAD:refs/for/main").stderr())
            .getFirst();
    inlineCommentId =
        api.post(
                project.apiPath("/pulls/" + reviewNumber + "/comments"),
                Map.of("path", "a.txt", "line", 1, "body", TEXT))
            .path("id")
            .asText();
    generalCommentId =
        api.post(project.apiPath("/issues/" + reviewNumber + "/comments"), Map.of("body", TEXT))
            .path("id")
            .asText();
    cluster.awaitConvergence();
    nodes = nodeSelector.apply(project);
  }

  TestUser createMember(String permission) {
    TestUser user = cluster.createUser(permission);
    admin.put(project.apiPath("/collaborators/" + user.login()), Map.of("permission", permission));
    return user;
  }

  TestUser createToken(TestUser user, Duration lifetime, String scope) {
    Map<String, Object> request =
        Map.of("scopes", List.of(scope), "expires_at", Instant.now().plus(lifetime).toString());
    String path = "/api/v3/admin/users/" + user.login() + "/authorizations";
    return new TestUser(user.login(), admin.post(path, request).path("token").asText());
  }

  /** Returns a caller for each of {@link #nodes}. */
  List<RouteCaller> signIn(String role, TestUser user) {
    return nodes.stream().map(node -> RouteCaller.signIn(role, node, user)).toList();
  }

  /** Returns a path of {@code route} that names this project and searches for its content. */
  String formatPath(Route route) {
    return route
            .path()
            .replace("{owner}/{repo}", project.fullName())
            .replace("{org}", project.owner())
            .replace("{login}/repos", project.owner() + "/repos")
            .replaceAll("\\{(username|login)}", owner.login())
            .replace("{number}", Integer.toString(reviewNumber))
            .replace("issues/comments/{id}", "issues/comments/" + generalCommentId)
            .replaceAll("(comments|threads)/\\{id}", "$1/" + inlineCommentId)
            .replaceAll("\\{\\w+}|<\\w+>", "1")
        + "?q=ledger";
  }

  @Override
  public String toString() {
    return nodes.stream().map(TestNode::name).toList().toString();
  }
}
