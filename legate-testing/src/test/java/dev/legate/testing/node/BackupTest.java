package dev.legate.testing.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final long FILE_BYTES = 3 << 20;

  @AutoClose private final TestCluster cluster = TestCluster.builder().sites("frankfurt").start();
  private final TestSite site = cluster.primary();
  private final TestProject project = cluster.createProject(cluster.admin());
  private final Random random = new Random(1);
  @TempDir Path directory;

  @Test
  void eachBackupOfAChainAddsWhatChangedAndRestoresByItself() throws IOException {
    StockGit git =
        StockGit.init(directory.resolve("source"), site.remoteUrl(cluster.admin(), project));
    var _ = pushFile(git, "first.bin");
    JsonNode first = createBackup("--parallel=2");
    String secondId = pushFile(git, "second.bin");
    JsonNode second = createBackup("--parallel=8");
    assertThat(second.path("size").asLong()).isGreaterThan(2 * FILE_BYTES);
    assertThat(second.path("addedSize").asLong()).isBetween(FILE_BYTES, FILE_BYTES * 11 / 10);

    Path pack = damageLargestFile();
    assertThat(runBackup("verify").stderr()).contains(pack.getFileName().toString());
    String thirdId = pushFile(git, "third.bin");
    var _ = createBackup("--keep=2");
    runBackup("verify").requireSuccess();
    assertThat(Path.of(first.path("file").asText())).doesNotExist();

    // The first use of the host key is later than the backups.
    JsonNode expectedHostKey = getHostKey();
    assertRestoredHead(Path.of(second.path("file").asText()), secondId);
    assertRestoredHead(getBackupDirectory(), thirdId);
    assertThat(getHostKey()).isEqualTo(expectedHostKey);

    // Every node is the previous source of some shard.
    cluster.process(site.node(1)).kill();
    var _ = createBackup("--keep=1");
    runBackup("verify").requireSuccess();

    var _ = damageLargestFile();
    assertThatThrownBy(() -> cluster.restoreSite(site, getBackupDirectory()))
        .hasMessageContaining("does not match its hash");
    assertThat(site.node(0).dataDirectory()).isEmptyDirectory();
    assertThat(
            site.runCli(cluster.admin(), "backup", "create", git.directory().toString()).stderr())
        .contains("neither a backup directory nor an empty directory");
  }

  private JsonNode getHostKey() {
    return site.node(0).api(cluster.admin()).get("/api/legate/v1/ssh-host-key");
  }

  private String pushFile(StockGit git, String name) {
    byte[] content = new byte[(int) FILE_BYTES];
    random.nextBytes(content);
    String commitId = git.commitFile(name, content, "Add " + name);
    git.run("push", "origin", "HEAD:refs/heads/main");
    return commitId;
  }

  private JsonNode createBackup(String option) throws IOException {
    return new ObjectMapper()
        .readTree(runBackup("create", "--json", option).requireSuccess().stdout());
  }

  private ProcessResult runBackup(String command, String... options) {
    return site.node(0)
        .runCli(
            cluster.admin(),
            Stream.concat(
                    Stream.of("backup", command, getBackupDirectory().toString()),
                    Stream.of(options))
                .toArray(String[]::new));
  }

  private void assertRestoredHead(Path backup, String expectedId) {
    cluster.restoreSite(site, backup);
    cluster.recoverSite(site);
    StockGit clone =
        StockGit.clone(directory.resolve(expectedId), site.remoteUrl(cluster.admin(), project));
    clone.run("fsck", "--strict");
    assertThat(clone.resolveRevision("HEAD")).isEqualTo(expectedId);
  }

  private Path damageLargestFile() throws IOException {
    try (Stream<Path> files = Files.walk(getBackupDirectory())) {
      Path largest =
          files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
      byte[] content = Files.readAllBytes(largest);
      content[100] ^= 1;
      return Files.write(largest, content);
    }
  }

  private Path getBackupDirectory() {
    return directory.resolve("backups");
  }
}
