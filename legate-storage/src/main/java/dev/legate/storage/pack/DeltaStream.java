package dev.legate.storage.pack;

import dev.legate.storage.io.BlockInputStream;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.RandomAccessBytes;
import java.io.IOException;
import java.io.InputStream;

/** Applies a Git delta in constant memory. It accepts only deltas that Git itself accepts. */
public final class DeltaStream extends BlockInputStream {
  private static final int DEFAULT_COPY_BYTES = 0x10000;

  private final RandomAccessBytes base;
  private final InputStream delta;
  private final long resultSize;
  private long remaining;
  private int instructionRemaining;

  /** The next position in the base, or -1 during an insert instruction. */
  private long copyPosition;

  public DeltaStream(RandomAccessBytes base, InputStream delta) throws IOException {
    this.base = base;
    this.delta = delta;
    long baseSize = readSize(delta);
    if (baseSize != base.size()) {
      throw new CorruptDataException(
          "delta expects baseSize=%d, but its base has %d bytes", baseSize, base.size());
    }
    resultSize = readSize(delta);
    remaining = resultSize;
    if (resultSize == 0) {
      throw new CorruptDataException("delta has an empty result");
    }
  }

  /** Returns the size of the object that {@code delta} produces. */
  static long readResultSize(InputStream delta) throws IOException {
    long _ = readSize(delta);
    return readSize(delta);
  }

  public long getResultSize() {
    return resultSize;
  }

  @Override
  protected int readBlock(byte[] target, int offset, int length) throws IOException {
    if (remaining == 0) {
      return -1;
    }
    if (instructionRemaining == 0) {
      readInstruction();
    }
    int count = Math.min(length, instructionRemaining);
    if (copyPosition >= 0) {
      base.readFully(copyPosition, target, offset, count);
      copyPosition += count;
    } else if (delta.readNBytes(target, offset, count) < count) {
      throw new CorruptDataException("delta is truncated");
    }
    instructionRemaining -= count;
    remaining -= count;
    if (remaining == 0 && delta.read() >= 0) {
      throw new CorruptDataException("delta continues after resultSize=%d", resultSize);
    }
    return count;
  }

  private void readInstruction() throws IOException {
    int opcode = readByte(delta);
    if (opcode == 0) {
      throw new CorruptDataException("delta uses the reserved opcode 0");
    }
    if ((opcode & 0x80) == 0) {
      copyPosition = -1;
      instructionRemaining = opcode;
    } else {
      copyPosition = readOperand(opcode & 0x0f);
      int length = (int) readOperand((opcode >> 4) & 0x07);
      instructionRemaining = length == 0 ? DEFAULT_COPY_BYTES : length;
      if (copyPosition + instructionRemaining > base.size()) {
        throw new CorruptDataException("delta copies beyond baseSize=%d", base.size());
      }
    }
    if (instructionRemaining > remaining) {
      throw new CorruptDataException("delta continues after resultSize=%d", resultSize);
    }
  }

  /** Reads a little-endian number of which only the bytes in {@code byteMask} are present. */
  private long readOperand(int byteMask) throws IOException {
    long value = 0;
    for (int index = 0; index < Integer.BYTES; index++) {
      if ((byteMask & (1 << index)) != 0) {
        value |= (long) readByte(delta) << (Byte.SIZE * index);
      }
    }
    return value;
  }

  private static long readSize(InputStream delta) throws IOException {
    long size = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = readByte(delta);
      size |= (next & 0x7fL) << shift;
      if ((next & 0x80) == 0) {
        return size;
      }
    }
    throw new CorruptDataException("delta size exceeds 63 bits");
  }

  private static int readByte(InputStream delta) throws IOException {
    int next = delta.read();
    if (next < 0) {
      throw new CorruptDataException("delta is truncated");
    }
    return next;
  }
}
