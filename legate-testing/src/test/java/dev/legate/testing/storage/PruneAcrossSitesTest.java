package dev.legate.testing.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PruneAcrossSitesTest {
  @Test
  void primaryRecoversPrunedHistoryThatTheReplicaBuildsOn(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("frankfurt:cluster.payloadRetention", "1s")
            .config("frankfurt:cluster.recordRetention", "1s")
            .start()) {
      TestUser user = cluster.createUser("prune");
      TestProject project = cluster.createProject(user);
      String branch = "refs/heads/bangalore/abandoned";
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.replica().remoteUrl(user, project));
      git.commitFile("file", "one", "Start");
      String tip = git.commitFile("file", "two", "Continue");
      git.run("push", "origin", "HEAD:" + branch);
      cluster.awaitConvergence();
      Callable<Integer> readStatus =
          () ->
              cluster
                  .primary()
                  .api(user)
                  .send("GET", project.apiPath("/commits/" + tip), null)
                  .status();
      await().atMost(ClusterClient.TIMEOUT).until(readStatus, status -> status == 200);
      git.run("push", "origin", ":" + branch);
      await()
          .atMost(ClusterClient.TIMEOUT)
          .until(readStatus, status -> status == 404 || status == 422);

      cluster
          .replica()
          .smartHttp(user, project)
          .push(RefCommand.create(branch, ObjectId.fromString(tip)), new PackBuilder().build())
          .requireAcknowledged();

      cluster.awaitConvergence();
      StockGit clone =
          StockGit.clone(directory.resolve("clone"), cluster.primary().remoteUrl(user, project));
      assertThat(clone.resolveRevision("origin/bangalore/abandoned")).isEqualTo(tip);
      clone.run("fsck", "--strict");
    }
  }
}
