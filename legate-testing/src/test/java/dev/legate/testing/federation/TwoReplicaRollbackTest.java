package dev.legate.testing.federation;

import static dev.legate.testing.federation.Rollbacks.rollBackUnnoticed;
import static dev.legate.testing.federation.Rollbacks.saveDisk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two replicas have the history that a rolled-back primary lost. */
class TwoReplicaRollbackTest {
  @Test
  void replicasThatRejoinInTurnRescueTheirCommonOrphansOnce() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestSite bangalore = cluster.site("bangalore");
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(primary);
      saveDisk(cluster, primary);
      TrackedBranch lost = main.fork("frankfurt/lost");
      lost.push(primary);
      cluster.awaitConvergence();
      rollBackUnnoticed(cluster, primary);
      TrackedBranch kept = main.fork("frankfurt/kept");
      kept.push(primary);
      TrackedBranch pending = main.fork("bangalore/pending");
      // The replica's stream in the primary's history does not reach this sequence number.
      for (int index = 0; index < 3; index++) {
        pending.push(bangalore);
      }
      pending.push(bangalore, "review.create");
      cluster.healLink();
      cluster.awaitState(primary, "detached");
      cluster.promoteSite(primary, bangalore, cluster.site("austin"));
      cluster.rejoinSite(bangalore);
      cluster.killSite(primary);
      cluster.startSite(primary);
      cluster.rejoinSite(cluster.site("austin"));

      cluster.awaitConvergence();

      for (TrackedBranch branch : List.of(kept, lost, pending)) {
        cluster.sites().forEach(branch::verifyContent);
      }
      var reviews = bangalore.api(admin).get(project.apiPath("/pulls"));
      assertThat(reviews).hasSize(1);
      int rescuedNumber = reviews.get(0).path("number").asInt();
      assertAll(
          () -> assertThat(lost.readHistory(primary)).hasSize(1),
          () ->
              assertThat(
                      bangalore
                          .api(admin)
                          .get(
                              "/api/legate/v1/repos/%s/reviews/%d/revisions"
                                  .formatted(project.fullName(), rescuedNumber))
                          .findValuesAsText("final"))
                  .containsOnly("true"));
      primary.runCli(admin, "site", "verify").requireSuccess();
    }
  }
}
