package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProjectErasureTest {
  private static final int FILE_BYTES = 3 << 20;

  @Test
  void erasesDeletedProjectAtEverySiteAfterRetention(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("catalog.deletedProjectRetention", "1s")
            .config("storage.orphanGracePeriod", "10s")
            .config("storage.scrubInterval", "1s")
            .start()) {
      RestClient admin = cluster.primary().api(cluster.admin());
      TestProject project = cluster.createProject(cluster.admin());
      long id = admin.get(project.apiPath("")).path("id").asLong();
      byte[] content = new byte[FILE_BYTES];
      new Random(1).nextBytes(content);
      StockGit git =
          StockGit.init(directory, cluster.primary().remoteUrl(cluster.admin(), project));
      git.commitFile("random.bin", content, "Add a file that is stored in a pack");
      git.run("push", "origin", "main");
      cluster.awaitConvergence();
      assertThat(countPacks(cluster)).isGreaterThanOrEqualTo(2);

      admin.delete(project.apiPath(""));

      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreException(UncheckedIOException.class)
          .until(() -> countPacks(cluster) == 0);
      assertThat(
              admin.send("POST", "/api/legate/v1/deleted-repos/" + id + "/restore", null).status())
          .isEqualTo(409);
      assertThat(admin.get("/api/legate/v1/status").required("stoppedStreams")).isEmpty();
    }
  }

  private static long countPacks(TestCluster cluster) {
    long count = 0;
    for (TestNode node : cluster.nodes()) {
      // Unlike Files.walk, this tolerates files that the running node deletes meanwhile.
      count +=
          Streams.stream(Files.fileTraverser().breadthFirst(node.dataDirectory().toFile()))
              .filter(file -> file.getName().endsWith(".pack"))
              .count();
    }
    return count;
  }
}
