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
  PacedOutputStream(OutputStream client) {
    super(client);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    CpuScheduler.checkpoint();
    out.write(bytes, offset, length);
    CpuScheduler.checkpointAfterTransfer(length);
  }
}
