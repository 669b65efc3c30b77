package dev.legate.testing.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.cluster.RestBackupSource;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.BackupWriter;
import dev.legate.cluster.backup.KnownChunks;
import dev.legate.storage.proto.SnapshotFrame;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeDuringBackupTest {
  @Test
  void restoresANewDefaultBranchWithItsProtection(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      String id = api.get(project.apiPath("/git/refs/heads/main")).at("/object/sha").asText();
      api.post(project.apiPath("/git/refs"), Map.of("ref", "refs/heads/next", "sha", id));
      BackupSource source =
          new InterruptedSource(
              new RestBackupSource(api),
              () -> api.patch(project.apiPath(""), Map.of("default_branch", "next")));

      var _ = new BackupWriter(source, new BackupDirectory(directory), 2, _ -> {}).writeBackup();

      cluster.restoreSite(site, directory);
      cluster.startNode(site.node(0));
      Awaitility.await().atMost(TestCluster.TIMEOUT).until(() -> api.isAvailable("/api/v3/user"));
      site.runCli(cluster.admin(), "site", "recover", "--restores-since-backup=0").requireSuccess();
      assertThat(api.get(project.apiPath("")).path("default_branch").asText()).isEqualTo("next");
      assertThat(api.get(project.apiPath("/branches/next")).path("protected").asBoolean())
          .as("protected")
          .isTrue();
    }
  }

  /** Runs {@code change} after the project shards are copied, and before the catalog is. */
  private record InterruptedSource(BackupSource source, Runnable change) implements BackupSource {
    @Override
    public Plan planBackup() throws IOException {
      return source.planBackup();
    }

    @Override
    public InputStream openState(int shardId, String node, KnownChunks known) throws IOException {
      if (shardId == SiteCluster.METADATA_SHARD_ID) {
        change.run();
      }
      return source.openState(shardId, node, known);
    }

    @Override
    public InputStream openFile(int shardId, String node, SnapshotFrame.File file)
        throws IOException {
      return source.openFile(shardId, node, file);
    }
  }
}
