package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredAuditFlagsTest {
  @Test
  void restoredPrimaryFlagsOnlyThePushThatMissedTheRevocation(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProject(user);
      RestClient admin = cluster.primary().api(cluster.admin());
      Path backup = directory.resolve("backup.zip");
      cluster
          .primary()
          .runCli(cluster.admin(), "backup", "create", backup.toString())
          .requireSuccess();
      new TrackedBranch(user, project, "frankfurt/earlier").push(cluster.primary());
      new TrackedBranch(user, project, "bangalore/earlier").push(cluster.replica());
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      admin.delete("/api/v3/admin/users/" + user.login() + "/authorizations");
      new TrackedBranch(user, project, "bangalore/later").push(cluster.replica());
      cluster.healLink();
      cluster.awaitConvergence();

      cluster.restoreSite(cluster.primary(), backup);
      cluster.promoteSite(cluster.primary());
      cluster.awaitConvergence();

      assertThat(
              admin
                  .getAllPages(project.legateApiPath("/audit-log?flagged=true"))
                  .findValuesAsText("ref"))
          .containsExactly("refs/heads/bangalore/later");
    }
  }
}
