package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreWithLaggingPeerTest {
  @Test
  void primaryRecoversFromALaggingReplicaWhoseRetentionHasExpired(@TempDir Path backup) {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt", "bangalore", "austin")
            .nodesPerSite(1)
            .partitionable()
            .config("bangalore:cluster.payloadRetention", "1s")
            .config("bangalore:cluster.recordRetention", "1s")
            .start()) {
      TestSite primary = cluster.primary();
      TestSite sender = cluster.site("bangalore");
      TestSite writer = cluster.site("austin");
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      String outboxPath = project.legateApiPath("/outbox");
      cluster.awaitConvergence();
      cluster.cutLink(sender.node(0));
      new TrackedBranch(admin, project, "austin/data")
          .tryPush(writer, 24 << 20)
          .requireAcknowledged();
      waitUntil(
          "delivery of the writer's push",
          () -> writer.api(admin).get(outboxPath).at("/peers/0/pendingRecords").asLong(-1) == 0);
      primary.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      // Otherwise the writer would receive the sender's push, and supply it from its own log.
      cluster.killSite(writer);
      // The pack needs 400 s to reach the sender, which thus lags as under continuous writes.
      cluster.setBandwidth(500_000);
      cluster.healLink(sender.node(0));
      TrackedBranch branch = new TrackedBranch(admin, project, "bangalore/topic");
      branch.push(sender);
      waitUntil(
          "delivery of the sender's push",
          () -> sender.api(admin).get(outboxPath).at("/peers/0/pendingRecords").asLong(-1) == 0);
      // The writer lacks the push, so its record stays for several times the retention.
      await("the retention of the sender's push")
          .atMost(TestCluster.TIMEOUT)
          .during(Duration.ofSeconds(4))
          .until(() -> sender.api(admin).get(outboxPath).path("retainedRecords").asLong(-1) > 0);

      cluster.restoreSite(primary, backup);
      cluster.startNode(writer.node(0));
      cluster.startNode(primary.node(0));
      RestClient api = primary.node(0).api(admin);
      cluster.awaitState(primary, "detached");
      waitUntil(
          "the start of the promotion",
          () ->
              api.send("POST", "/api/legate/v1/sites/frankfurt/promote", Map.of()).isSuccessful());

      await("the end of the promotion")
          .atMost(Duration.ofSeconds(10))
          .until(() -> api.get(Conditions.STATUS_PATH).path("state").asText().equals("serving"));
      branch.verifyHistory(primary);

      cluster.setBandwidth(1_000_000_000);
      waitUntil(
          "trimming of the sender's log",
          () -> sender.api(admin).get(outboxPath).path("retainedRecords").asLong(-1) == 0);
    }
  }
}
