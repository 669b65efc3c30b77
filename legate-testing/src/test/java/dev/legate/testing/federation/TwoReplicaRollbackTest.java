package dev.legate.testing.federation;

import static dev.legate.testing.federation.Rollbacks.countStartedRecoveries;
import static dev.legate.testing.federation.Rollbacks.healAndAwaitRecovery;
import static dev.legate.testing.federation.Rollbacks.rollBackDuringCut;
import static dev.legate.testing.federation.Rollbacks.saveDisk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import org.junit.jupiter.api.Test;

/** Two replicas have the history that a rolled-back primary lost. */
class TwoReplicaRollbackTest {
  @Test
  void primaryRecoversOnceWhileTheReplicasResumeInTurn() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestSite bangalore = cluster.site("bangalore");
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(primary);
      saveDisk(cluster, primary);
      main.fork("frankfurt/lost").push(primary);
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, primary);
      TrackedBranch kept = main.fork("frankfurt/kept");
      kept.push(primary);
      TrackedBranch pending = main.fork("bangalore/pending");
      // The replica's stream in the primary's history does not reach this sequence number.
      for (int index = 0; index < 3; index++) {
        pending.push(bangalore);
      }
      pending.push(bangalore, "review.create");
      healAndAwaitRecovery(cluster, primary);

      adoptPrimaryHistory(bangalore, admin, project);
      // The second replica stops the project again, and a start compares it with each replica.
      assertThat(cluster.site("austin").runCli(admin, "site", "verify").exitCode()).isOne();
      cluster.killSite(primary);
      cluster.startSite(primary);
      healAndAwaitRecovery(cluster, primary);
      adoptPrimaryHistory(cluster.site("austin"), admin, project);
      cluster.awaitConvergence();

      cluster.sites().forEach(kept::verifyContent);
      var reviews = bangalore.api(admin).get(project.apiPath("/pulls"));
      assertThat(reviews).hasSize(1);
      int rescuedNumber = reviews.get(0).path("number").asInt();
      assertAll(
          () -> assertThat(countStartedRecoveries(cluster, primary)).as("recoveries").isOne(),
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

  private static void adoptPrimaryHistory(TestSite replica, TestUser admin, TestProject project) {
    replica
        .runCli(admin, "site", "resume", project.fullName(), "--use-primary-history")
        .requireSuccess();
    replica.runCli(admin, "site", "recover").requireSuccess();
  }
}
