package dev.legate.testing.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the backups that each release took of its stored data set. The replica's backup has
 * writes that the primary's lacks.
 */
class StoredBackupTest {
  private static final Path DATA_SETS = Path.of("src/test/resources/compatibility");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void restoresBothSitesWithTheReplicasBacklog(int format) throws IOException {
    Path archive = DATA_SETS.resolve("format-" + format + ".zip");
    StoredDataSet dataSet = StoredDataSet.readManifest(archive);
    try (TestCluster cluster = startCluster(archive)) {
      cluster.sites().forEach(cluster::killSite);
      for (TestSite site : cluster.sites()) {
        cluster.restoreSite(site, extractBackup(format, site));
      }
      cluster.replica().nodes().forEach(cluster::startNode);
      cluster.awaitState(cluster.replica(), "detached");
      cluster.promoteSite(cluster.primary());
      cluster.rejoinSite(cluster.replica());

      assertSitesHaveData(cluster, dataSet);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, frankfurt", "5, bangalore", "6, frankfurt", "6, bangalore"})
  void restoresOneUpgradedSiteFromABackupOfTheEarlierRelease(int format, String siteName)
      throws IOException {
    Path archive = DATA_SETS.resolve("format-" + format + ".zip");
    StoredDataSet dataSet = StoredDataSet.readManifest(archive);
    try (TestCluster cluster = startCluster(archive)) {
      cluster.awaitConvergence();
      TestSite site = cluster.site(siteName);
      cluster.restoreSite(site, extractBackup(format, site));
      cluster.recoverSite(site);

      assertSitesHaveData(cluster, dataSet);
    }
  }

  private static TestCluster startCluster(Path archive) {
    return TestCluster.builder()
        .beforeStart(local -> {
          try {
            StoredDataSet.install(archive, local);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        })
        .start();
  }

  private Path extractBackup(int format, TestSite site) throws IOException {
    Path backup = directory.resolve("backup-" + site.name());
    try (FileSystem archive =
        FileSystems.newFileSystem(DATA_SETS.resolve("backups-" + format + ".zip"))) {
      LocalFiles.copyRecursively(archive.getPath(site.name()), backup);
    }
    return backup;
  }

  private void assertSitesHaveData(TestCluster cluster, StoredDataSet dataSet) {
    cluster.awaitConvergence();
    for (TestSite site : cluster.sites()) {
      StoredDataSetTest.assertHasDataAndTakesWrites(site, dataSet, directory);
      assertThat(
              site.api(dataSet.user())
                  .get(dataSet.project().apiPath("/issues/1/comments"))
                  .findValuesAsText("body"))
          .containsExactly(StoredDataSet.COMMENT);
    }
    cluster.awaitConvergence();
    cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
  }
}
