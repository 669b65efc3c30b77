package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts database reads on a dedicated node, where no other test's background work adds to them.
 */
class ReviewRefCostTest {
  private static final int REVIEW_COUNT = 200;
  private static final String SCANNED_ENTRIES = "legate_storage_scanned_entries_total";

  @Test
  void ordinaryPushesAndFetchesReadNoReviewRefs(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .nodesPerSite(1)
            .config("git.cacheBytes", 2)
            .start()) {
      TestNode node = cluster.primary().node(0);
      String url = node.remoteUrl(cluster.admin(), cluster.createProject(cluster.admin()));
      StockGit author = StockGit.init(directory.resolve("author"), url);
      author.commitFile("file", "Start", "Start");
      author.run("push", "origin", "main");
      for (int i = 0; i < REVIEW_COUNT; i++) {
        author.run(
            "commit", "--allow-empty", "--message=Propose\n\nChange-Id: I%040x".formatted(i + 1));
      }
      author.run("push", "origin", "HEAD:refs/for/main");
      // A search waits for the indexer, which scans too.
      assertThat(
              node.api(cluster.admin())
                  .get("/api/v3/search/issues?q=is:open")
                  .path("total_count")
                  .asInt())
          .isEqualTo(REVIEW_COUNT);
      double initialCount = cluster.sumMetric(node, SCANNED_ENTRIES);

      StockGit clone = StockGit.clone(directory.resolve("clone"), url);
      clone.commitFile("file", "Work", "Work");
      clone.run("push", "origin", "HEAD:work", "HEAD:main");
      author.run("fetch", "origin");
      double ordinaryCount = cluster.sumMetric(node, SCANNED_ENTRIES);
      author.run("ls-remote", "origin");

      assertThat(ordinaryCount - initialCount).isLessThan(REVIEW_COUNT);
      assertThat(cluster.sumMetric(node, SCANNED_ENTRIES) - ordinaryCount)
          .isGreaterThanOrEqualTo(2 * REVIEW_COUNT);
    }
  }
}
