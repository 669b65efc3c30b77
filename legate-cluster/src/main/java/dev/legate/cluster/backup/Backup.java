package dev.legate.cluster.backup;

import dev.legate.cluster.proto.BackupManifest;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** One backup of a site, with a snapshot of each shard. */
public interface Backup extends Closeable {
  /** Opens the latest backup of a directory, one of its manifests, or a ZIP file of format 3. */
  static Backup open(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      return BackupDirectory.openBackup(new BackupDirectory(path).getLatestManifestFile());
    }
    return BackupDirectory.isManifestFile(path)
        ? BackupDirectory.openBackup(path)
        : ZipBackup.open(path);
  }

  BackupManifest manifest();

  boolean hasShard(int shardId);

  /** Returns the input of {@code ShardStore.importSnapshot}. It fails at damaged content. */
  InputStream openSnapshot(int shardId) throws IOException;

  @Override
  default void close() throws IOException {}
}
