package dev.legate.server.git;

import dev.legate.storage.cpu.CpuScheduler;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Has the {@link CpuScheduler} charge writes and the time between them, but not the waits for the
 * client.
 */
final class PacedOutputStream extends FilterOutputStream {
  /** A cached response arrives in pieces of several mebibytes. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  PacedOutputStream(OutputStream client) {
    super(client);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int position = 0; position < length; position += MAX_WRITE_BYTES) {
      int count = Math.min(MAX_WRITE_BYTES, length - position);
      CpuScheduler.checkpoint();
      out.write(bytes, offset + position, count);
      CpuScheduler.checkpointAfterTransfer(count);
    }
  }
}
