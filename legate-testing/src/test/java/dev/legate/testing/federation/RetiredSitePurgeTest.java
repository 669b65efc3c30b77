package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetiredSitePurgeTest {
  @Test
  void primaryRescuesAndDeletesThePurgesOfARetiredSite() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      RestClient primary = cluster.primary().api(cluster.admin());
      RestClient replica = cluster.replica().api(cluster.admin());
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      String purgesPath = project.legateApiPath("/purges");
      String deliveredId = pushUnreferencedCommit(cluster, project, "bangalore/first");
      String commitId = pushUnreferencedCommit(cluster, project, "bangalore/second");
      cluster.awaitConvergence();
      replica.send("PUT", purgesPath + "/" + deliveredId, Map.of()).requireSuccess();
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      replica.send("PUT", purgesPath + "/" + commitId, Map.of()).requireSuccess();
      cluster
          .primary()
          .runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();

      cluster.healLink();
      cluster.rejoinSite(cluster.replica());
      cluster
          .primary()
          .runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();

      assertThat(primary.get(purgesPath).findValuesAsText("objectId"))
          .containsExactlyInAnyOrder(deliveredId, commitId);
      String commitPath = project.apiPath("/git/commits/" + commitId);
      waitUntil("the purge", () -> primary.send("GET", commitPath, null).status() == 404);
      primary.send("DELETE", purgesPath + "/" + commitId, null).requireSuccess();
      primary.send("DELETE", purgesPath + "/" + deliveredId, null).requireSuccess();
      assertThat(primary.get(purgesPath)).isEmpty();
    }
  }

  private static String pushUnreferencedCommit(
      TestCluster cluster, TestProject project, String branch) {
    RestClient replica = cluster.replica().api(cluster.admin());
    String refPath = project.apiPath("/git/refs/heads/" + branch);
    new TrackedBranch(cluster.admin(), project, branch).push(cluster.replica());
    String commitId = replica.get(refPath).at("/object/sha").asText();
    replica.send("DELETE", refPath, null).requireSuccess();
    return commitId;
  }
}
