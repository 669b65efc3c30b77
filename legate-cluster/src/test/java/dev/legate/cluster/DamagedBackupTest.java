package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.BackupWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedBackupTest {
  @Test
  void backupsContinueAfterDamageToManifestsAndChunks(@TempDir Path directory) throws IOException {
    Path root = directory.resolve("backups");
    BackupDirectory backups = new BackupDirectory(root);
    try (TestSite site = TestSite.create(directory, "a")) {
      writeBackup(site, backups);
      damageFiles(root, "\\p{XDigit}{64}");
      writeBackup(site, backups);
      backups.deleteOldBackups(3);

      damageFiles(root, ".*\\.manifest");
      writeBackup(site, backups);
      backups.deleteOldBackups(3);
    }

    assertThat(backups.verifyBackups()).isEmpty();
    assertThat(root).isDirectoryContaining("glob:**.manifest.damaged");
  }

  private static void writeBackup(TestSite site, BackupDirectory backups) throws IOException {
    site.write("a", 1, "key", UUID.randomUUID().toString());
    var _ =
        new BackupWriter(site.getNode("a").createBackupSource(), backups, 2, _ -> {}).writeBackup();
  }

  private static void damageFiles(Path root, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file :
          paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList()) {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
      }
    }
  }
}
