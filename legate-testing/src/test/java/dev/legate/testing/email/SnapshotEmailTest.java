package dev.legate.testing.email;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotEmailTest {
  @Test
  void sendsMessageForEventThatArrivesInSnapshot(@TempDir Path directory) throws IOException {
    try (var smtp = new DeferringSmtpServer();
        TestCluster cluster =
            TestCluster.builder()
                .nodesPerSite(1)
                .config("email.from", "legate@example.com")
                .config("email.security", "none")
                .config("email.server", smtp.getAddress())
                .start()) {
      TestSite homeSite = cluster.replica();
      TestUser admin = cluster.admin();
      TestUser reviewer = cluster.createUser("ben");
      RestClient primary = cluster.primary().api(admin);
      cluster.primary().api(reviewer).patch("/api/v3/user", Map.of("home_site", homeSite.name()));
      TestProject project = cluster.createProject(admin, reviewer);
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(admin, project));
      git.commitFile("file", "public", "Start");
      git.run("push", "origin", "main");
      cluster.awaitConvergence();
      Path backup = directory.resolve("backup");
      homeSite.runCli(admin, "backup", "create", backup.toString()).requireSuccess();

      String address = reviewer.login() + "@example.com";
      smtp.deferredRecipients.add(address);
      git.commitFile("file", "changed", "Change");
      git.run("push", "-o", "review.reviewer=" + reviewer.login(), "origin", "HEAD:refs/for/main");
      git.run("reset", "--hard", "HEAD~");
      git.commitFile("file", "secret", "Leak");
      git.run("push", "origin", "HEAD:refs/for/main%topic=leak");
      // The records before a purge are sent again only in a snapshot.
      primary.put(project.legateApiPath("/purges/" + git.resolveRevision("HEAD:file")), Map.of());
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(primary.get(project.legateApiPath("/purges")).at("/0/sites"))
                  .map(JsonNode::asText)
                  .containsExactly("removed", "removed"));
      cluster.restoreSite(homeSite, backup);
      assertThat(smtp.deliveries).isEmpty();
      smtp.deferredRecipients.clear();
      cluster.recoverSite(homeSite);

      await().atMost(TestCluster.TIMEOUT).until(() -> smtp.deliveries.contains(address));
      String logLine = "Sent a snapshot of project " + primary.get(project.apiPath("")).path("id");
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              Files.readString(cluster.process(cluster.primary().node(0)).getLogFile())
                  .contains(logLine));
    }
  }
}
