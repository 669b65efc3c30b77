package dev.legate.cluster.backup;

import com.google.common.io.ByteSource;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.BackupManifest.Blob;
import dev.legate.storage.FileStore;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import dev.legate.storage.io.VerifyingInputStream;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** The content that a directory's backups share, in files named by their SHA-256. */
final class BlobStore {
  private final Path root;
  private final Path temporaryDirectory;

  BlobStore(Path root) {
    this.root = root;
    temporaryDirectory = root.resolve("partial");
  }

  static Blob toBlob(SnapshotFrame.File file) {
    return Blob.newBuilder().setSha256(file.getSha256()).setSize(file.getSize()).build();
  }

  boolean contains(Blob blob) throws IOException {
    Path path = getPath(blob);
    return Files.exists(path) && Files.size(path) == blob.getSize();
  }

  /** Stores {@code content} durably, or throws if it does not match {@code blob}. */
  void put(Blob blob, InputStream content) throws IOException {
    DurableFiles.createDirectories(temporaryDirectory);
    Path temporary = Files.createTempFile(temporaryDirectory, null, null);
    try (FileOutputStream output = new FileOutputStream(temporary.toFile())) {
      verifyContent(blob, content).transferTo(output);
      output.getFD().sync();
      DurableFiles.createDirectories(getDirectory(blob));
      DurableFiles.move(temporary, getPath(blob));
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Returns a source that fails before its last byte if the content is damaged. */
  ByteSource get(Blob blob) {
    return new ByteSource() {
      @Override
      public InputStream openStream() throws IOException {
        return verifyContent(blob, Files.newInputStream(getPath(blob)));
      }
    };
  }

  /** Renames a damaged file, so that the next backup downloads it again. */
  void quarantine(Blob blob) throws IOException {
    DurableFiles.move(getPath(blob), Path.of(getPath(blob) + ".damaged"));
  }

  /** Deletes all other files, including those of interrupted downloads. */
  void retainAll(Set<String> hashes) throws IOException {
    for (Path directory : Disk.listDirectory(root)) {
      for (Path file : Disk.listDirectory(directory)) {
        if (!hashes.contains(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }

  private static InputStream verifyContent(Blob blob, InputStream content) {
    return new VerifyingInputStream(
        content, blob.getSize(), VerifyingInputStream.newSha256(), blob.getSha256(), () -> {});
  }

  private Path getPath(Blob blob) throws IOException {
    return getDirectory(blob).resolve(blob.getSha256());
  }

  private Path getDirectory(Blob blob) throws IOException {
    if (!FileStore.isValidSha256(blob.getSha256())) {
      throw new CorruptDataException("invalid sha256=%s", blob.getSha256());
    }
    return root.resolve(blob.getSha256().substring(0, 2));
  }
}
