package dev.legate.storage.io;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 states of files that arrive in chunks, so that the last chunk need not wait while the
 * whole file is read again.
 */
public final class PartialHashes {
  /** Identifies a file's content through renames. */
  private record FileVersion(
      String sha256, @Nullable Object fileKey, long size, FileTime modified) {}

  /** After a longer interruption, the bytes on the disk are verified again. */
  private final Cache<FileVersion, MessageDigest> digests =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(1)).build();

  /**
   * Keeps {@code digest}, which has exactly the bytes at {@code path}, a prefix of {@code sha256}.
   */
  public void putDigest(String sha256, Path path, MessageDigest digest) throws IOException {
    digests.put(readVersion(sha256, path), digest);
  }

  /** Returns a digest of the first {@code length} bytes at {@code path}, which the caller owns. */
  public MessageDigest takeDigest(String sha256, Path path, long length) throws IOException {
    MessageDigest digest = VerifyingInputStream.newSha256();
    if (length == 0) {
      return digest;
    }
    FileVersion version = readVersion(sha256, path);
    MessageDigest kept = digests.asMap().remove(version);
    if (kept != null && version.size() == length) {
      return kept;
    }
    MoreFiles.asByteSource(path)
        .slice(0, length)
        .copyTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return digest;
  }

  private static FileVersion readVersion(String sha256, Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return new FileVersion(
        sha256, attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
  }
}
