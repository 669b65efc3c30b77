package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreOfDiscardedHistoryTest {
  @TempDir Path directory;

  @Test
  void restoredReplicaDiscardsOnlyTheHistoryThatItHadDiscarded() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(primary);
      Rollbacks.saveDisk(cluster, primary);
      TrackedBranch discarded = main.fork("frankfurt/discarded");
      discarded.push(primary);
      cluster.awaitConvergence();
      Rollbacks.rollBackUnnoticed(cluster, primary);
      main.fork("frankfurt/kept").push(primary);
      Path earlierBackup = directory.resolve("earlier");
      replica.runCli(admin, "backup", "create", earlierBackup.toString()).requireSuccess();
      cluster.healLink();
      cluster.awaitState(primary, "detached");
      cluster.promoteSite(primary, replica);
      cluster.rejoinSite(replica);
      // The rescue has replayed the branch, and a second one must not undo its deletion.
      primary.api(admin).delete(project.apiPath("/git/" + discarded.ref()));
      TrackedBranch later = main.fork("bangalore/later");
      later.push(replica);
      cluster.awaitConvergence();

      cluster.restoreSite(replica, earlierBackup);
      cluster.rejoinSite(replica);

      assertThat(replica.smartHttp(admin, project).listRefs())
          .as("refs after the restore")
          .doesNotContainKey(discarded.ref());
      later.verifyContent(replica);

      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      later.push(replica);
      Path laterBackup = directory.resolve("later");
      replica.runCli(admin, "backup", "create", laterBackup.toString()).requireSuccess();
      cluster.restoreSite(replica, laterBackup);
      cluster.healLink();
      cluster.rejoinSite(replica);
      cluster.awaitConvergence();

      cluster.sites().forEach(later::verifyContent);
      replica.runCli(admin, "site", "verify").requireSuccess();
    }
  }
}
