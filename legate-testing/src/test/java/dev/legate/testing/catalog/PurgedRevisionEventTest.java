package dev.legate.testing.catalog;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgedRevisionEventTest {
  @Test
  void restoredSiteRepeatsTheEventOfAPurgedRevisionWithoutAnAlert(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      RestClient api = cluster.primary().api(admin);
      replica
          .api(admin)
          .post(
              project.apiPath("/hooks"),
              Map.of("events", List.of("*"), "config", Map.of("url", receiver.getUrl())));
      cluster.awaitConvergence();
      Path backup = directory.resolve("backup");
      replica.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      StockGit git =
          StockGit.clone(directory.resolve("work"), cluster.primary().remoteUrl(admin, project));
      String leakedId = git.commitFile("secret.txt", "secret", "Add a secret");
      String blobId = git.resolveRevision("HEAD:secret.txt");
      git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/frankfurt/leak");
      git.run("reset", "--hard", "origin/main");
      git.commitFile("clean.txt", "text", "Add a file");
      git.run("push", "--force", "origin", "HEAD:refs/heads/frankfurt/leak");
      cluster.awaitConvergence();
      String purgesPath = project.legateApiPath("/purges");
      api.put(purgesPath + "/" + blobId, Map.of());
      waitUntil(
          "the purge",
          () ->
              api.get(purgesPath)
                  .at("/0/sites")
                  .valueStream()
                  .allMatch(state -> state.asText().equals("removed")));

      cluster.restoreSite(replica, backup);
      receiver.clearDeliveries();
      cluster.recoverSite(replica);

      assertThat(receiver.awaitBodyContaining("\"action\":\"opened\""))
          .contains(leakedId, "\"truncated\":true");
      var _ = receiver.awaitBodyContaining("\"action\":\"synchronize\"");
      assertThat(cluster.sumMetric(replica, "legate_consumer_failures_total")).isZero();
    }
  }
}
