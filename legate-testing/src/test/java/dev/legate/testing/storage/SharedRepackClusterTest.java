package dev.legate.testing.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedRepackClusterTest {
  @Test
  void oneNodeRepacksAndTheOthersCopyItsPacks(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt").config("storage.repackObjectCount", 16).start()) {
      TestUser user = cluster.createUser("repack");
      TestProject project = cluster.createProject(user);
      List<TestNode> nodes = cluster.primary().nodes();
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(user, project));
      // Enough objects for a full repack of a project that nobody has cloned.
      for (int index = 0; index < 600; index++) {
        Files.writeString(git.directory().resolve("file-" + index), "Content " + index);
      }
      git.run("add", ".");
      String tip = git.commitFile("README", "Text", "Add files");
      git.run("push", "origin", "main");

      for (TestNode node : nodes) {
        await("the repack at " + node.name())
            .atMost(ClusterClient.TIMEOUT)
            .until(() -> countRepacks(cluster, node, "(full|copied)") > 0);
        StockGit clone =
            StockGit.clone(directory.resolve(node.name()), node.remoteUrl(user, project));
        clone.run("fsck", "--full");
        clone.run("cat-file", "-e", tip);
      }

      assertThat(nodes).map(node -> countRepacks(cluster, node, "copied")).contains(1.0);
    }
  }

  private static double countRepacks(TestCluster cluster, TestNode node, String kindPattern) {
    return cluster.sumSamples(
        node, line -> line.matches("legate_storage_repack_seconds_count.*" + kindPattern + ".*"));
  }
}
