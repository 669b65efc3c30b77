package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import org.junit.jupiter.api.Test;

class SiteConflictTest {
  @Test
  void foundingPrimaryKeepsItsHistoryAgainstAPromotedReplica() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser admin = cluster.admin();
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      main.push(frankfurt);
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      frankfurt
          .runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      main.push(frankfurt);
      cluster.promoteSite(bangalore, frankfurt);
      cluster.healLink();
      waitUntil(
          "the conflict",
          () -> !frankfurt.api(admin).get(STATUS_PATH).path("conflictingSites").isEmpty());

      cluster.promoteSite(frankfurt, bangalore);
      cluster.rejoinSite(bangalore);

      cluster.sites().forEach(main::verifyContent);
    }
  }
}
