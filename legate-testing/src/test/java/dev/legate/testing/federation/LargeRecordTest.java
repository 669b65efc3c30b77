package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeRecordTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(user);

  @Test
  void recordsAboveCommandLimitReachPrimary(@TempDir Path directory) throws IOException {
    StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
    git.commitFile("README.md", "Hello", "Start");
    git.run("push", "origin", "main");
    git.commitFile("README.md", "Goodbye", "Change\n\n" + "x".repeat(50_000));

    push(git, "--push-option=review.create", "HEAD:refs/heads/bangalore/review-%d", 0, 50);
    push(git, "--push-option=review.create", "HEAD:refs/heads/bangalore/review-%d", 50, 100);
    push(git, "--atomic", ":refs/heads/bangalore/review-%d", 0, 100);
    push(
        git,
        "--atomic",
        "HEAD:refs/heads/bangalore/%d" + ("/" + "x".repeat(245)).repeat(4),
        0,
        2100);
    git.run("push", "origin", "HEAD:refs/heads/bangalore/later");
    cluster.awaitConvergence();

    assertThat(git.listRemoteRefs(cluster.primary().remoteUrl(user, project)))
        .containsKey("refs/heads/bangalore/later")
        .hasSizeGreaterThan(2100)
        .isEqualTo(git.listRemoteRefs("origin"));
    assertThat(
            cluster
                .primary()
                .api(user)
                .get(project.apiPath("/pulls?state=closed&per_page=100"))
                .findValuesAsText("body"))
        .hasSize(100)
        .allMatch(body -> body.length() >= 50_000);
  }

  /** The refspecs go into a file, because they exceed the size limit of a command line. */
  private static void push(StockGit git, String option, String refspecFormat, int start, int end)
      throws IOException {
    Path file = git.directory().resolve(".git/refspecs");
    Files.write(
        file,
        IntStream.range(start, end)
            .mapToObj(index -> "[remote \"origin\"] push = " + refspecFormat.formatted(index))
            .toList());
    git.run("-c", "include.path=" + file, "push", option, "origin");
  }
}
