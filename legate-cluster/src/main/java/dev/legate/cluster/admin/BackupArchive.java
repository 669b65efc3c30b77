package dev.legate.cluster.admin;

import com.google.common.io.ByteStreams;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.core.FormatVersion;
import dev.legate.storage.ShardStore;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** A ZIP file with one snapshot for each shard of a site, and a manifest. */
public final class BackupArchive implements Closeable {

  static final String MANIFEST_ENTRY = "manifest";

  private final ZipFile zip;
  private final BackupManifest manifest;

  private BackupArchive(ZipFile zip) throws IOException {
    this.zip = zip;
    ZipEntry manifestEntry = zip.getEntry(MANIFEST_ENTRY);
    if (manifestEntry == null) {
      throw new ZipException("it has no manifest");
    }
    for (ZipEntry entry : Collections.list(zip.entries())) {
      verifyChecksum(entry);
    }
    manifest = BackupManifest.parseFrom(zip.getInputStream(manifestEntry));
    FormatVersion.requireReadable("The backup", manifest.getFormatVersion());
  }

  /** Opens the archive and verifies the checksums of all its content. */
  public static BackupArchive open(Path file) throws IOException {
    try {
      ZipFile zip = new ZipFile(file.toFile());
      try {
        return new BackupArchive(zip);
      } catch (IOException e) {
        zip.close();
        throw e;
      }
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " is not an intact Legate backup: " + e.getMessage(), e);
    }
  }

  static String getEntryName(int shardId) {
    return "shard-" + shardId;
  }

  public BackupManifest manifest() {
    return manifest;
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }

  boolean hasShard(int shardId) {
    return zip.getEntry(getEntryName(shardId)) != null;
  }

  void importShard(int shardId, ShardStore store) throws IOException {
    try (InputStream snapshot = zip.getInputStream(zip.getEntry(getEntryName(shardId)))) {
      store.importSnapshot(snapshot);
    }
  }

  private void verifyChecksum(ZipEntry entry) throws IOException {
    try (CheckedInputStream content =
        new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
      ByteStreams.exhaust(content);
      if (content.getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException("the checksum of " + entry.getName() + " does not match");
      }
    }
  }
}
