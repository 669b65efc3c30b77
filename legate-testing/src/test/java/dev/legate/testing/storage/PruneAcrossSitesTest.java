package dev.legate.testing.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PruneAcrossSitesTest {
  @Test
  void prunesAndRepacksAProjectThatIsNeverIdle(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("cluster.payloadRetention", "1s")
            .config("cluster.recordRetention", "1s")
            .start()) {
      TestUser user = cluster.admin();
      TestSite site = cluster.primary();
      TestProject project = cluster.createProjectWithMain(user);
      StockGit git = StockGit.clone(directory.resolve("work"), site.remoteUrl(user, project));
      String tip = git.commitFile("file", "text", "Abandon this");
      git.run("push", "origin", "HEAD:refs/heads/frankfurt/abandoned");
      try (var pushes =
          new ContinuousPushes(List.of(site), user, Collections.nCopies(16, project))) {
        pushes.awaitProgress();
        git.run("push", "origin", ":frankfurt/abandoned");

        for (TestSite copy : cluster.sites()) {
          await("the prune at " + copy.name())
              .atMost(ClusterClient.TIMEOUT)
              .until(
                  () ->
                      copy.api(user).send("GET", project.apiPath("/commits/" + tip), null).status(),
                  status -> status == 404 || status == 422);
          await("the repack at " + copy.name())
              .atMost(ClusterClient.TIMEOUT)
              .until(() ->
                  cluster.sumSamples(
                          copy.node(0),
                          line -> line.matches("legate_storage_repack_seconds_count.*full.*"))
                      > 0);
        }
        pushes.stopAndVerify(List.of(site));
      }
      site.runCli(user, "site", "verify").requireSuccess();
    }
  }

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
