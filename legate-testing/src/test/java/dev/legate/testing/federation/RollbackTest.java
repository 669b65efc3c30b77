package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackTest {
  @ParameterizedTest
  @ValueSource(strings = {"frankfurt", "bangalore"})
  void rolledBackSiteIsNotReadyUntilItHasRecoveredItsRecords(String siteName) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.site(siteName);
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProject(user);
      TrackedBranch main = new TrackedBranch(user, project, "main");
      main.push(cluster.primary());
      TrackedBranch branch = main.fork(siteName + "/topic");
      cluster.awaitConvergence();
      cluster.killSite(site);
      cluster.saveDisk(site.node(0));
      cluster.startSite(site);
      List<Integer> lostNumbers =
          branch.tryPush(site, 2 << 20, "review.create").requireAcknowledged().reviewNumbers();
      TrackedBranch inLaterProject =
          new TrackedBranch(user, cluster.createProject(user), siteName + "/topic");
      inLaterProject.push(site);
      cluster.awaitConvergence();

      cluster.rollBackDisk(site.node(0));
      cluster.startSite(site);

      branch.verifyContent(site);
      inLaterProject.verifyContent(site);
      branch.push(site);
      assertThat(main.fork(siteName + "/next").push(site, "review.create").reviewNumbers())
          .hasSize(1)
          .doesNotContainAnyElementsOf(lostNumbers);
      cluster.awaitConvergence();
      cluster.sites().forEach(branch::verifyContent);
      site.runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }
}
