package dev.legate.testing.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MemoryRefusalTest {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder().nodesPerSite(1).jvmOptions("-Xmx160m").start();

  @Test
  void postThatGetsNoMemoryBeforeAnyCommandIsRefused() {
    String query =
        IntStream.range(0, 200)
            .mapToObj(
                "alias%d: __schema { types { name fields { name type { name } } } }"::formatted)
            .collect(joining(" ", "{", "}"));
    RestClient api = cluster.primary().api(cluster.admin());

    String body = api.send("POST", "/api/graphql", Map.of("query", query)).body();

    assertThat(body).contains("MiB of memory").doesNotContain("outcome unknown");
  }

  @Test
  void mergeThatGetsNoMemoryAfterBorrowingItsReviewIsRefused(@TempDir Path directory) {
    TestUser user = cluster.createUser("asha");
    TestUser reviewer = cluster.createUser("ben");
    TestProject project = cluster.createProject(user, reviewer);
    StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, project));
    String text = "1\n2\n3\n4\n5\n";
    git.commitFile("app.txt", text, "Start");
    String expectedTip = git.commitFile("app.txt", "0\n" + text, "Advance main");
    git.run("push", "origin", "main");
    git.run("switch", "--create", "bangalore/topic", "main~");
    // Only the rebase reads this version, after the check has passed.
    git.commitFile("app.txt", text + "line\n".repeat(300_000), "Add lines");
    git.commitFile("app.txt", text + "6\n", "Remove lines");
    int number =
        PushReport.parseReviewNumbers(
                git.run("push", "-o", "review.create", "origin", "HEAD").stderr())
            .getFirst();
    cluster
        .replica()
        .api(reviewer)
        .post(project.apiPath("/pulls/%d/reviews".formatted(number)), Map.of("event", "APPROVE"));
    cluster.awaitConvergence();

    for (TestSite site : List.of(cluster.primary(), cluster.replica())) {
      String body =
          site.api(user)
              .send(
                  "PUT",
                  project.apiPath("/pulls/%d/merge".formatted(number)),
                  Map.of("merge_method", "rebase"))
              .body();

      assertThat(body).contains("MiB of memory").doesNotContain("outcome unknown");
    }
    assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/main", expectedTip);
  }
}
