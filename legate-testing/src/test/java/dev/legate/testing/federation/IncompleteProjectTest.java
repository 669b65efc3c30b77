package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IncompleteProjectTest {
  @Test
  void projectIsUnavailableAndNotEmptyDuringItsSnapshot() throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .spareSites("austin")
            .nodesPerSite(1)
            .config("cluster.payloadRetention", "1s")
            .config("cluster.recordRetention", "1s")
            .start()) {
      TestSite austin = cluster.site("austin");
      TestUser admin = cluster.admin();
      RestClient api = cluster.primary().api(admin);
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.tryPush(cluster.primary(), 48 << 20).requireAcknowledged();
      int number =
          main.fork("topic").push(cluster.primary(), "review.create").reviewNumbers().getFirst();
      // These rows fill several requests, and the pack precedes only the last one.
      Random random = new Random(1);
      byte[] text = new byte[45_000];
      for (int index = 0; index < 20; index++) {
        random.nextBytes(text);
        api.post(
            project.apiPath("/issues/" + number + "/comments"),
            Map.of("body", Base64.getEncoder().encodeToString(text)));
      }
      waitUntil(
          "the trimming",
          () -> api.get(project.legateApiPath("/outbox")).path("retainedRecords").asLong(-1) == 0);
      cluster.setBandwidth(500_000);
      cluster.startNode(austin.node(0));
      cluster.primary().runCli(admin, "site", "add", "austin", "--no-wait").requireSuccess();
      cluster.awaitReady(austin.node(0));

      waitUntil(
          "the refusal during the snapshot",
          () ->
              austin
                  .api(admin)
                  .send("GET", project.apiPath("/branches"), null)
                  .toString()
                  .contains("only a part of the project"));
      assertThatThrownBy(() -> austin.smartHttp(admin, project).listRefs())
          .hasMessageContaining("only a part of the project");
      assertThat(austin.api(admin).send("POST", "/api/legate/v1/backups", null).body())
          .contains("austin has yet to receive");

      cluster.setBandwidth(1_000_000_000);
      cluster.awaitConvergence();
      main.verifyContent(austin);
      waitUntil(
          "the plan of a backup",
          () -> austin.api(admin).send("POST", "/api/legate/v1/backups", null).status() == 200);
    }
  }
}
