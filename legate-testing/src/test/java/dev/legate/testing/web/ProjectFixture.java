package dev.legate.testing.web;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** A new project on the shared cluster, with the author's clone, whose origin is the replica. */
record ProjectFixture(
    TestCluster cluster, TestUser author, TestUser reviewer, TestProject project, StockGit git) {
  private static final Pattern REVIEW_URL = Pattern.compile("/pull/(\\d+)");

  static ProjectFixture create(Path directory) {
    TestCluster cluster = TestCluster.shared();
    TestUser author = cluster.createUser("asha");
    TestUser reviewer = cluster.createUser("ravi");
    TestProject project = cluster.createProject(author, reviewer);
    return new ProjectFixture(
        cluster,
        author,
        reviewer,
        project,
        StockGit.init(directory, cluster.replica().remoteUrl(author, project)));
  }

  /** Returns the path of the project's page {@code suffix}. */
  String getPath(String suffix) {
    return "/" + project.fullName() + suffix;
  }

  void pushMain() {
    git.run("push", "origin", "HEAD:main");
  }

  /** Pushes HEAD to {@code branch} at {@code site}, and returns the number of its new review. */
  int pushReview(Endpoint site, String branch) {
    String output =
        git.run(
                "push",
                "-o",
                "review.create",
                site.remoteUrl(author, project),
                "HEAD:refs/heads/" + branch)
            .output();
    return Integer.parseInt(
        REVIEW_URL.matcher(output).results().findFirst().orElseThrow().group(1));
  }
}
