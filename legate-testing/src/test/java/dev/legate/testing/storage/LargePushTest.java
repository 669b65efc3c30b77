package dev.legate.testing.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargePushTest {
  private static final int HEAP_MEBIBYTES = 128;

  @Test
  void pushesReplicatesAndClonesBlobsLargerThanTheHeap(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .jvmOptions("-Xmx%dm".formatted(HEAP_MEBIBYTES))
            .start()) {
      TestUser user = cluster.createUser("large");
      TestProject project = cluster.createProject(user);
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.replica().remoteUrl(user, project));
      git.run("config", "core.compression", "0");
      byte[] content = new byte[(HEAP_MEBIBYTES + 8) << 20];
      new Random(1).nextBytes(content);
      git.commitFile("image", content, "Add an image");
      git.run("push", "origin", "main");
      content[1000]++;
      String tip =
          git.commitFile("image", content, "Change one byte, which Git sends as a thin delta");

      git.run("push", "origin", "main");

      StockGit clone =
          StockGit.clone(directory.resolve("clone"), cluster.primary().remoteUrl(user, project));
      assertThat(clone.resolveRevision("HEAD")).isEqualTo(tip);
    }
  }
}
