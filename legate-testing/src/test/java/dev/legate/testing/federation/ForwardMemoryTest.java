package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForwardMemoryTest {
  @Test
  void forwardHoldsLittleMemoryWhileItWaitsForABacklog(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(user);
      TestSite site = cluster.replica();
      RestClient api = site.api(user);
      cluster.awaitConvergence();
      StockGit git = StockGit.clone(directory, site.remoteUrl(user, project));
      git.commitFile("small", "small", "Add a small file");
      git.run("push", "origin", "HEAD:refs/heads/bangalore/work", "-o", "review.create");
      int number = api.get(project.apiPath("/pulls")).get(0).path("number").asInt();
      cluster.cutLinkAndAwaitDetection();
      for (int index = 0; index < 100; index++) {
        api.post(
            project.apiPath("/issues/%d/comments".formatted(number)),
            Map.of("body", "A line of a build log\n".repeat(2800)));
      }
      byte[] content = new byte[40 << 20];
      new Random(1).nextBytes(content);
      git.commitFile("large", content, "Add a large file");
      git.run("push", "origin", "HEAD:refs/heads/bangalore/work");
      cluster.setBandwidth(100_000);
      cluster.healLink();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> api.get("/api/legate/v1/status").findValue("connected").asBoolean());

      CompletableFuture<?> push =
          CompletableFuture.runAsync(() -> git.tryRun("push", "origin", "HEAD:refs/tags/v1"));

      await()
          .atMost(Duration.ofSeconds(15))
          .during(Duration.ofSeconds(5))
          .untilAsserted(() ->
              assertThat(cluster.sumMetric(site, "legate_memory_reserved_bytes"))
                  .as("reserved bytes")
                  .isStrictlyBetween(256e3, 8e6));
      assertThat(push).isNotDone();
    }
  }
}
