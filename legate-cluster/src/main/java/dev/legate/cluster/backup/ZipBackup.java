package dev.legate.cluster.backup;

import com.google.common.io.ByteStreams;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.core.FormatVersion;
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

/** A backup of format version 3: a ZIP file with a manifest and one snapshot for each shard. */
final class ZipBackup implements Backup {
  private static final String MANIFEST_ENTRY = "manifest";

  private final ZipFile zip;
  private final BackupManifest manifest;

  private ZipBackup(ZipFile zip) throws IOException {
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
  static ZipBackup open(Path file) throws IOException {
    try {
      ZipFile zip = new ZipFile(file.toFile());
      try {
        return new ZipBackup(zip);
      } catch (IOException e) {
        zip.close();
        throw e;
      }
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " is not an intact Legate backup: " + e.getMessage(), e);
    }
  }

  private static String getEntryName(int shardId) {
    return "shard-" + shardId;
  }

  @Override
  public BackupManifest manifest() {
    return manifest;
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }

  @Override
  public boolean hasShard(int shardId) {
    return zip.getEntry(getEntryName(shardId)) != null;
  }

  @Override
  public InputStream openSnapshot(int shardId) throws IOException {
    return zip.getInputStream(zip.getEntry(getEntryName(shardId)));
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
