package dev.legate.storage.ingest;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Spool;
import dev.legate.storage.pack.EntryHeader;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.Constants;

/**
 * Reads a pack from the network and copies each consumed byte to a spool and to the checksums. It
 * never waits for bytes beyond the pack, because an SSH client keeps its stream open.
 */
final class PackInput implements EntryHeader.ByteInput {
  private static final int INITIAL_BUFFER_BYTES = 4 << 10;
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private final InputStream input;
  private final Spool spool;
  private final long maxBytes;
  private final MessageDigest packDigest = Constants.newMessageDigest();
  private final CRC32 entryCrc = new CRC32();
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int copiedPosition;
  private int position;
  private int limit;

  PackInput(InputStream input, Spool spool, long maxBytes) {
    this.input = input;
    this.spool = spool;
    this.maxBytes = maxBytes;
  }

  @Override
  public int readByte() throws IOException {
    fillIfEmpty();
    return buffer[position++] & 0xff;
  }

  int readInt() throws IOException {
    return (readByte() << 24) | (readByte() << 16) | (readByte() << 8) | readByte();
  }

  /** Returns the offset of the entry that starts at the next byte. */
  long beginEntry() throws IOException {
    copyConsumedBytes();
    entryCrc.reset();
    return spool.size();
  }

  StagedObject.EntryRange endEntry(long offset) throws IOException {
    copyConsumedBytes();
    return new StagedObject.EntryRange(offset, spool.size(), (int) entryCrc.getValue());
  }

  /** Inflates at least one byte, or returns 0 at the end of the compressed stream. */
  int inflate(Inflater inflater, byte[] target, int offset, int length) throws IOException {
    try {
      int count = 0;
      while (count == 0 && !inflater.finished()) {
        // At least the pack's trailer follows, so this cannot wait for bytes that never come.
        fillIfEmpty();
        inflater.setInput(buffer, position, limit - position);
        count = inflater.inflate(target, offset, length);
        position = limit - inflater.getRemaining();
        if (inflater.needsDictionary()) {
          throw new DataFormatException("preset dictionary");
        }
      }
      return count;
    } catch (DataFormatException e) {
      throw new CorruptDataException(
          "invalid compressed data near offset %d: %s",
          spool.size(), String.valueOf(e.getMessage()));
    }
  }

  /** Checks the trailer, and leaves it out of the spool. */
  void verifyTrailer() throws IOException {
    copyConsumedBytes();
    for (byte expected : packDigest.digest()) {
      if (readByte() != (expected & 0xff)) {
        throw new CorruptDataException("checksum mismatch");
      }
      copiedPosition = position;
    }
  }

  private void fillIfEmpty() throws IOException {
    while (position == limit) {
      copyConsumedBytes();
      if (limit == buffer.length && limit < MAX_BUFFER_BYTES) {
        buffer = new byte[4 * limit];
      }

      int count = input.read(buffer);

      if (count < 0) {
        throw new CorruptDataException("truncated after %d bytes", spool.size());
      }
      copiedPosition = 0;
      position = 0;
      limit = count;
    }
  }

  private void copyConsumedBytes() throws IOException {
    int count = position - copiedPosition;
    if (spool.size() + count > maxBytes) {
      throw new RefusedException(
          Code.INVALID,
          "pack exceeds the limit of %d bytes; push the history in several parts"
              .formatted(maxBytes));
    }
    packDigest.update(buffer, copiedPosition, count);
    entryCrc.update(buffer, copiedPosition, count);
    spool.write(buffer, copiedPosition, count);
    copiedPosition = position;
  }
}
