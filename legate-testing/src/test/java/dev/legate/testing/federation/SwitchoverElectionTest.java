package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SwitchoverElectionTest {
  @Test
  void finishesAfterElectionsAndAProjectMoveAtBothSites() {
    try (TestCluster cluster = TestCluster.builder().start()) {
      TestUser admin = cluster.admin();
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      main.push(cluster.primary());
      cluster.awaitConvergence();
      // The backlog delays the project's handover.
      cluster.setBandwidth(2_000_000);
      main.tryPush(cluster.primary(), 48 << 20).requireAcknowledged();
      RestClient target = cluster.replica().api(admin);
      target.post("/api/legate/v1/sites/bangalore/switchover", null);

      cluster.sites().forEach(site -> moveProject(site.api(admin), main.project()));
      for (int index = 0; index < 3; index++) {
        List<TestNode> nodes =
            List.of(cluster.primary().node(index), cluster.replica().node(index));
        nodes.forEach(node -> cluster.process(node).kill());
        nodes.forEach(cluster::startNode);
        nodes.forEach(cluster::awaitReady);
      }
      waitUntil("the status", () -> target.get(STATUS_PATH).hasNonNull("switchover"));
      cluster.setBandwidth(1_000_000_000);

      waitUntil(
          "the end of the switchover", () -> target.get(STATUS_PATH).path("switchover").isNull());
      main.push(cluster.replica());
      cluster.awaitConvergence();
      cluster.sites().forEach(main::verifyContent);
      assertThat(main.getOwner(cluster.primary())).isEqualTo("bangalore");
    }
  }

  /** One of the two shards is not the project's. */
  private static void moveProject(RestClient api, TestProject project) {
    JsonNode projectId = api.get(project.apiPath("")).path("id");
    for (int shardId : List.of(1, 2)) {
      Map<String, Object> move = Map.of("project_id", projectId, "shard", shardId);
      waitUntil(
          "the move",
          () -> api.post("/api/legate/v1/project-moves", move).path("finished").asBoolean());
    }
  }
}
