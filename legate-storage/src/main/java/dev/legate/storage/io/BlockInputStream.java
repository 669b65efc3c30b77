package dev.legate.storage.io;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A stream that is defined by its bulk read alone. */
public abstract class BlockInputStream extends InputStream {
  private static final int TRANSFER_BYTES = 64 << 10;

  /** Reads between 1 and {@code length} bytes, or returns -1 at the end. */
  protected abstract int readBlock(byte[] target, int offset, int length) throws IOException;

  @Override
  public final int read(byte[] target, int offset, int length) throws IOException {
    return length == 0 ? 0 : readBlock(target, offset, length);
  }

  @Override
  public final int read() throws IOException {
    byte[] single = new byte[1];
    return readBlock(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public final long transferTo(OutputStream output) throws IOException {
    byte[] buffer = new byte[TRANSFER_BYTES];
    long total = 0;
    int count;
    while ((count = readBlock(buffer, 0, buffer.length)) >= 0) {
      output.write(buffer, 0, count);
      total += count;
    }
    return total;
  }
}
