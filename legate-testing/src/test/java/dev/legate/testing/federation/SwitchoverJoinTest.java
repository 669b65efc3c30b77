package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import org.junit.jupiter.api.Test;

class SwitchoverJoinTest {
  @Test
  void siteThatJoinsAfterSwitchoversReplaysThemAndTakesTheRole() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).spareSites("austin").start()) {
      TestUser admin = cluster.admin();
      TestSite austin = cluster.site("austin");
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      for (TestSite target : List.of(cluster.replica(), cluster.primary())) {
        cluster.switchOver(target);
        main.push(target);
      }
      cluster.startNode(austin.node(0));
      cluster.primary().runCli(admin, "site", "add", "austin").requireSuccess();
      cluster.awaitReady(austin.node(0));

      cluster.switchOver(austin);

      main.push(austin);
      assertThat(main.getOwner(austin)).isEqualTo("austin");
      cluster.awaitConvergence();
      cluster.sites().forEach(main::verifyContent);
    }
  }
}
