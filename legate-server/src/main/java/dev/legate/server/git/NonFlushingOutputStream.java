package dev.legate.server.git;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Passes writes on and leaves it to the target's owner when they reach the network. */
final class NonFlushingOutputStream extends FilterOutputStream {
  NonFlushingOutputStream(OutputStream target) {
    super(target);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
  }

  @Override
  public void flush() {}
}
