package dev.legate.storage.io;

import java.io.IOException;
import java.io.InputStream;

/** Bytes that can be read at any position. */
public interface RandomAccessBytes {
  long size();

  /** Reads exactly {@code length} bytes, which must end at or before {@link #size}. */
  void readFully(long position, byte[] target, int offset, int length) throws IOException;

  default byte[] readBytes(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    readFully(position, bytes, 0, length);
    return bytes;
  }

  /** Returns an unbuffered stream over [{@code start}, {@code end}), which needs no closing. */
  default InputStream openRange(long start, long end) {
    return new BlockInputStream() {
      private long position = start;

      @Override
      protected int readBlock(byte[] target, int offset, int length) throws IOException {
        if (position >= end) {
          return -1;
        }
        int count = (int) Math.min(length, end - position);
        readFully(position, target, offset, count);
        position += count;
        return count;
      }
    };
  }

  static RandomAccessBytes wrap(byte[] bytes) {
    return new RandomAccessBytes() {
      @Override
      public long size() {
        return bytes.length;
      }

      @Override
      public void readFully(long position, byte[] target, int offset, int length) {
        System.arraycopy(bytes, (int) position, target, offset, length);
      }
    };
  }
}
