package dev.legate.testing.compatibility;

import static dev.legate.testing.compatibility.StoredRejoin.BACKLOG_BRANCH;
import static dev.legate.testing.compatibility.StoredRejoin.COLLIDING_BRANCH;
import static dev.legate.testing.compatibility.StoredRejoin.ORPHANED_BRANCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredRejoinTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/compatibility/rejoin-6.zip");

  @TempDir Path directory;

  @Test
  void finishesTheRejoinOfTheEarlierReleaseAndKeepsOrphansAliasesAndBacklog() throws IOException {
    StoredRejoin dataSet = ClusterArchive.readManifest(ARCHIVE, StoredRejoin.class);
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .beforeStart(local -> {
              try {
                ClusterArchive.installCluster(ARCHIVE, local, dataSet.adminToken());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
            .start()) {
      cluster.awaitState(cluster.site("frankfurt"), "serving");
      cluster.awaitConvergence();

      for (TestSite site : cluster.sites()) {
        assertOwnBranches(site, dataSet, dataSet.aliasOwner(), COLLIDING_BRANCH, BACKLOG_BRANCH);
        assertOwnBranches(site, dataSet, dataSet.colleague(), COLLIDING_BRANCH, ORPHANED_BRANCH);
        assertThat(site.api(dataSet.colleague()).get(dataSet.project().apiPath("/pulls")))
            .map(review -> review.path("title").asText())
            .containsExactlyInAnyOrderElementsOf(dataSet.commitIds().keySet());
        assertThatThrownBy(() -> site.api(dataSet.revokedUser()).get("/api/v3/user"))
            .hasMessageContaining("401");
      }
      cluster.site("bangalore").runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }

  private void assertOwnBranches(
      TestSite site, StoredRejoin dataSet, TestUser creator, String... branches) {
    StockGit git =
        StockGit.clone(
            directory.resolve(site.name() + creator.login()),
            site.remoteUrl(creator, dataSet.project()));
    git.run("fsck", "--strict");
    for (String branch : branches) {
      assertThat(git.resolveRevision("origin/" + branch))
          .as("%s of %s at %s", branch, creator.login(), site.name())
          .isEqualTo(dataSet.getCommitId(creator, branch));
    }
  }
}
