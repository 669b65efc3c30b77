package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.HttpsNode;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpsTest {

  @TempDir private Path directory;

  @Test
  void stockGitPushesOverHttpsAndGetsHttpsLinks() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestUser user = cluster.createUser("jonas");
      TestProject project = cluster.createProject(user);
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(user, project));
      HttpsNode node = HttpsNode.restart(cluster, cluster.primary().node(0), directory);
      git.run("remote", "set-url", "origin", node.connect(git, user, project));

      git.commitFile("a", "1", "First");
      assertThat(
              git.withEnvironment("GIT_CURL_VERBOSE", "1").run("push", "origin", "main").stderr())
          .as("a push needs one TLS handshake")
          .containsOnlyOnce("SSL connection using");
      git.commitFile("a", "2", "Second");
      assertThat(git.run("push", "origin", "HEAD:refs/for/main").stderr())
          .containsPattern("https://" + node.getHost() + ":\\d+/.*/pull/\\d+");
    }
  }
}
