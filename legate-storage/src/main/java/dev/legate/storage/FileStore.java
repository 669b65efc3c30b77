package dev.legate.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import dev.legate.storage.io.PartialHashes;
import dev.legate.storage.io.Spool;
import dev.legate.storage.io.VerifyingInputStream;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** A project's immutable files, named by their SHA-256. */
public final class FileStore {
  private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");

  private static final int WRITE_BUFFER_BYTES = 128 << 10;

  private final ObjectSource source;

  FileStore(ObjectSource source) {
    this.source = source;
  }

  public static boolean isValidSha256(String text) {
    return SHA256.matcher(text).matches();
  }

  public static StoredFile describeLfsObject(String sha256, long size) {
    return StoredFile.newBuilder()
        .setKind(StoredFile.Kind.LFS)
        .setSha256(sha256)
        .setSize(size)
        .build();
  }

  public static StoredFile toStoredFile(SnapshotFrame.File file) {
    return StoredFile.newBuilder()
        .setKindValue(file.getKind())
        .setSha256(file.getSha256())
        .setSize(file.getSize())
        .build();
  }

  /** Returns whether the complete file is durable here, and defers its cleanup as an orphan. */
  public boolean has(StoredFile file) throws IOException {
    Path path = getPath(file);
    if (!Disk.touch(path)
        || Files.size(path) != file.getSize()
        || source.caches().getDamagedFiles().contains(path)) {
      return false;
    }
    // The thread that renamed the file may not have synced the directory yet.
    source.disk().ensureParentsSynced(path);
    return true;
  }

  /** Returns whether the file is absent or known to be damaged, without writing to the disk. */
  public boolean isMissing(StoredFile file) {
    return isAbsent(file) || source.caches().getDamagedFiles().contains(getPath(file));
  }

  /** Hashes an LFS object, if it is present. An altered one counts as missing afterwards. */
  public void verifyLfsObject(StoredFile file) throws IOException {
    if (!isAbsent(file)) {
      String actualHash = MoreFiles.asByteSource(getPath(file)).hash(Hashing.sha256()).toString();
      setDamaged(file, !actualHash.equals(file.getSha256()));
    }
  }

  public boolean isAbsent(StoredFile file) {
    return Files.notExists(getPath(file));
  }

  /**
   * Reads a file from {@code offset}. From offset 0, the stream fails before its last byte if the
   * content is damaged.
   *
   * @throws NoSuchFileException if the file is absent
   */
  public InputStream open(StoredFile file, long offset) throws IOException {
    if (file.getKind() == StoredFile.Kind.PACK) {
      // A transfer to another site can outlast the grace period.
      Disk.touch(getPath(file));
    }
    InputStream content = Channels.newInputStream(FileChannel.open(getPath(file)).position(offset));
    return offset > 0
        ? content
        : new VerifyingInputStream(
            content,
            file.getSize(),
            VerifyingInputStream.newSha256(),
            file.getSha256(),
            source.corruptionListener());
  }

  /** Opens a file that the project's state refers to, so that its absence starts a repair. */
  public InputStream openReferenced(StoredFile file) throws IOException {
    try {
      return open(file, 0);
    } catch (NoSuchFileException e) {
      startRepair();
      throw e;
    }
  }

  /** Starts a check of the project's files, which repairs the damaged ones. */
  public void startRepair() {
    source.corruptionListener().run();
  }

  /** Links a missing file from another of this node's shards, in which the project was before. */
  public void linkFromOtherShard(StoredFile file) throws IOException {
    Path target = getPath(file);
    if (Files.exists(target)) {
      return;
    }
    Path shardDirectory = source.directory().resolve("..").normalize();
    for (Path otherShard : Disk.listDirectory(shardDirectory.resolve("..").normalize())) {
      Path existing = otherShard.resolve(shardDirectory.relativize(target));
      if (Disk.touch(existing)) {
        Path link = Files.createLink(source.disk().newTemporaryPath(), existing);
        source.disk().publish(link, target);
        // A rename between two links to one file does nothing.
        Files.deleteIfExists(link);
        return;
      }
    }
  }

  /** Returns the offset from which an interrupted {@link #receive} can resume. */
  public long getReceivedSize(StoredFile file) throws IOException {
    try {
      return Files.size(getPartialPath(file));
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  /**
   * Stores {@code content} as the bytes of {@code file} from {@code offset}, and returns whether
   * the file is now complete, verified and durable. If the stream ends early or fails, the bytes
   * are kept for a later call. Concurrent calls never share a partial file and never wait for each
   * other.
   *
   * @throws CorruptDataException if the complete file has another hash; its bytes are discarded
   * @throws IOException also if {@code offset} is beyond {@link #getReceivedSize}
   */
  @CanIgnoreReturnValue
  public boolean receive(StoredFile file, long offset, InputStream content) throws IOException {
    Path target = getPath(file);
    Path working = source.disk().newTemporaryPath();
    if (offset > 0) {
      Files.move(getPartialPath(file), working, StandardCopyOption.ATOMIC_MOVE);
    }
    try {
      PartialHashes hashes = source.caches().getPartialHashes();
      MessageDigest digest = hashes.takeDigest(file.getSha256(), working, offset);
      if (!append(working, offset, new DigestInputStream(content, digest), file.getSize())) {
        hashes.putDigest(file.getSha256(), working, digest);
        return false;
      }
      try {
        requireHash(file, digest);
      } catch (CorruptDataException e) {
        Files.delete(working);
        throw e;
      }
      Disk.touch(working);
      source.disk().publish(working, target);
      source.caches().invalidatePack(target);
      setDamaged(file, false);
      Files.deleteIfExists(getPartialPath(file));
      return true;
    } finally {
      keepForResumption(file, working);
    }
  }

  /** Returns a spool for a file whose hash is not known yet; see {@link #publishSpool}. */
  public Spool newSpool() {
    return source.disk().newFileSpool();
  }

  /**
   * Durably stores {@code content} as {@code file}.
   *
   * @throws CorruptDataException if it has another hash
   */
  public void publishSpool(StoredFile file, Spool content) throws IOException {
    MessageDigest digest = VerifyingInputStream.newSha256();
    content
        .openRange(0, content.size())
        .transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    requireHash(file, digest);
    content.publish(getPath(file));
    source.caches().invalidatePack(getPath(file));
    setDamaged(file, false);
  }

  private static void requireHash(StoredFile file, MessageDigest digest)
      throws CorruptDataException {
    String actualHash = HexFormat.of().formatHex(digest.digest());
    if (!actualHash.equals(file.getSha256())) {
      throw new CorruptDataException(
          "received content has SHA-256 %s instead of %s", actualHash, file.getSha256());
    }
  }

  /** Durably stores {@code size} bytes of {@code content} as an LFS object. */
  public StoredFile storeLfsObject(InputStream content, long size) throws IOException {
    Path working = source.disk().newTemporaryPath();
    try {
      var hashed = new HashingInputStream(Hashing.sha256(), content);
      if (!append(working, 0, hashed, size)) {
        throw new EOFException("The content is shorter than size=" + size);
      }
      StoredFile file = describeLfsObject(hashed.hash().toString(), size);
      source.disk().publish(working, getPath(file));
      setDamaged(file, false);
      return file;
    } finally {
      Files.deleteIfExists(working);
    }
  }

  /** A damaged LFS object counts as absent, so that an upload or a transfer replaces it. */
  void setDamaged(StoredFile file, boolean isDamaged) {
    if (isDamaged && file.getKind() == StoredFile.Kind.LFS) {
      source.caches().getDamagedFiles().add(getPath(file));
    } else {
      source.caches().getDamagedFiles().remove(getPath(file));
    }
  }

  Path getPath(StoredFile file) {
    checkArgument(isValidSha256(file.getSha256()), "invalid sha256=%s", file.getSha256());
    return file.getKind() == StoredFile.Kind.LFS
        ? source.directory().resolve(file.getSha256() + ".lfs")
        : source.getPackPath(file.getSha256());
  }

  /** Returns whether the file reached {@code size}, in which case it is synced. */
  private boolean append(Path path, long offset, InputStream content, long size)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (channel.size() < offset) {
        throw new IOException(
            "Cannot resume at offset=%d: receivedSize=%d".formatted(offset, channel.size()));
      }
      OutputStream output =
          new BufferedOutputStream(
              Channels.newOutputStream(channel.truncate(offset).position(offset)),
              WRITE_BUFFER_BYTES);
      long position = offset;
      do {
        source.disk().requireReserve();
        // Aligned, so that a file that arrives in small chunks is synced on the way too.
        long intervalBytes = source.disk().getSyncIntervalBytes();
        long length = Math.min(intervalBytes - position % intervalBytes, size - position);
        long copiedBytes;
        try {
          copiedBytes = ByteStreams.limit(content, length).transferTo(output);
        } finally {
          output.flush();
        }
        if (copiedBytes < length) {
          return false;
        }
        try {
          source.disk().syncFile(channel, /* metaData= */ true);
        } catch (IOException e) {
          // Linux reports a lost write only once, so a resumed transfer would seem durable.
          Files.delete(path);
          throw e;
        }
        position += length;
      } while (position < size);
      return true;
    }
  }

  private void keepForResumption(StoredFile file, Path working) throws IOException {
    if (Files.exists(working) && Files.size(working) > getReceivedSize(file)) {
      Files.createDirectories(source.directory());
      Files.move(working, getPartialPath(file), StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.deleteIfExists(working);
    }
  }

  /** Includes the size, which a client can announce wrongly. */
  private Path getPartialPath(StoredFile file) {
    return Path.of(getPath(file) + "." + file.getSize() + ".partial");
  }
}
