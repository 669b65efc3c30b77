package dev.legate.storage.pack;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.RandomAccessBytes;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The end of a stored pack file, which consists of a Git pack, its version 2 index, a reverse
 * index, an optional bitmap index and this footer. One file needs one hash, one sync and one
 * rename, and no node but the first parses the pack.
 *
 * @param kind gives a pack that a node may delete at once a different hash from a shared one
 * @param entriesCrc CRC-32C of the pack without its header and trailer
 * @param indexesCrc CRC-32C of the index and the reverse index
 */
record PackFooter(
    long packSize,
    int kind,
    int indexSize,
    int reverseIndexSize,
    int bitmapSize,
    int entriesCrc,
    int indexesCrc,
    int bitmapCrc) {
  static final int BYTES = Long.BYTES + 8 * Integer.BYTES;

  /** "LGP" and the format version. */
  private static final int MAGIC = 0x4c475001;

  static PackFooter read(RandomAccessBytes file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(file.readBytes(file.size() - BYTES, BYTES));
    var footer =
        new PackFooter(
            bytes.getLong(),
            bytes.getInt(),
            bytes.getInt(),
            bytes.getInt(),
            bytes.getInt(),
            bytes.getInt(),
            bytes.getInt(),
            bytes.getInt());
    if (bytes.getInt() != MAGIC
        || footer.getBitmapStart() + footer.bitmapSize() + BYTES != file.size()) {
      throw new CorruptDataException("invalid pack footer: %s", footer);
    }
    return footer;
  }

  /** Returns the CRC-32C of a range, and adds the range to {@code digests} in the same pass. */
  @CanIgnoreReturnValue
  static int computeCrc(RandomAccessBytes file, long start, long end, MessageDigest... digests)
      throws IOException {
    var crc = new CRC32C();
    OutputStream output = new CheckedOutputStream(OutputStream.nullOutputStream(), crc);
    for (MessageDigest digest : digests) {
      output = new DigestOutputStream(output, digest);
    }
    file.openRange(start, end).transferTo(output);
    return (int) crc.getValue();
  }

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putLong(packSize)
        .putInt(kind)
        .putInt(indexSize)
        .putInt(reverseIndexSize)
        .putInt(bitmapSize)
        .putInt(entriesCrc)
        .putInt(indexesCrc)
        .putInt(bitmapCrc)
        .putInt(MAGIC)
        .array();
  }

  long getEntriesEnd() {
    return packSize - PackFormat.TRAILER_BYTES;
  }

  long getBitmapStart() {
    return packSize + indexSize + reverseIndexSize;
  }
}
