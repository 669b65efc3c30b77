package dev.legate.testing.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LowSpaceNodeTest {
  @Test
  void pushIsRefusedIfNoHolderHasSpace(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .nodesPerSite(1)
            .config("storage.minimumFreeBytes", 1L << 60)
            .start()) {
      TestUser user = cluster.createUser("disk");
      StockGit git =
          StockGit.init(directory, cluster.primary().remoteUrl(user, cluster.createProject(user)));
      git.commitFile("data", "text", "Add data");

      assertThat(git.tryRun("push", "origin", "main").stderr())
          .contains("disk is nearly full")
          .doesNotContain("outcome unknown");
      assertThat(git.listRemoteRefs("origin")).isEmpty();
    }
  }

  @Test
  void nodeBelowMinimumFreeBytesPassesPushToAnotherHolder(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .config("frankfurt-1:storage.minimumFreeBytes", 1L << 60)
            .start()) {
      TestUser user = cluster.createUser("disk");
      TestProject project = cluster.createProject(user);
      StockGit git =
          StockGit.init(
              directory.resolve("work"), cluster.primary().node(0).remoteUrl(user, project));
      byte[] content = new byte[1 << 20];
      new Random(1).nextBytes(content);
      String commitId = git.commitFile("data", content, "Add data");

      git.run("push", "origin", "main");

      StockGit clone =
          StockGit.clone(
              directory.resolve("clone"), cluster.primary().node(0).remoteUrl(user, project));
      assertThat(clone.resolveRevision("origin/main")).isEqualTo(commitId);
    }
  }
}
