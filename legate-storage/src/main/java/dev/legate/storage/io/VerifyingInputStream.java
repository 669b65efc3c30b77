package dev.legate.storage.io;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.ZipException;

/**
 * Checks the digest of a stream of known size. The last bytes are withheld on a mismatch, so a
 * consumer never sees corrupt content as complete.
 */
public final class VerifyingInputStream extends BlockInputStream {
  private final InputStream input;
  private final MessageDigest digest;
  private final String expectedHash;
  private final Runnable corruptionListener;
  private long remaining;

  public VerifyingInputStream(
      InputStream input,
      long size,
      MessageDigest digest,
      String expectedHash,
      Runnable corruptionListener) {
    this.input = input;
    this.remaining = size;
    this.digest = digest;
    this.expectedHash = expectedHash;
    this.corruptionListener = corruptionListener;
  }

  public static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java platform provides SHA-256", e);
    }
  }

  @Override
  protected int readBlock(byte[] target, int offset, int length) throws IOException {
    if (remaining == 0) {
      return -1;
    }
    try {
      int count = input.read(target, offset, (int) Math.min(length, remaining));
      if (count < 0) {
        throw new CorruptDataException(
            "content of %s lacks its last %d bytes", expectedHash, remaining);
      }
      digest.update(target, offset, count);
      if (count == remaining && !HexFormat.of().formatHex(digest.digest()).equals(expectedHash)) {
        throw new CorruptDataException("content does not match its hash %s", expectedHash);
      }
      remaining -= count;
      return count;
    } catch (CorruptDataException | ZipException | EOFException e) {
      corruptionListener.run();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
