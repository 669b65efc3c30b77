package dev.legate.server.ssh;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.sshd.common.channel.throttle.DefaultChannelStreamWriter;
import org.apache.sshd.common.io.IoWriteFuture;
import org.apache.sshd.common.util.buffer.Buffer;

/**
 * Makes a command wait for the socket. SSHD itself queues as much as the client's window allows,
 * which can be 4 GiB.
 */
final class BoundedChannelWriter extends DefaultChannelStreamWriter {
  private static final int MAX_QUEUED_PACKETS = 16;

  private final BoundedChannelSession session;
  private final Duration timeout;
  private final Queue<IoWriteFuture> writes = new ConcurrentLinkedQueue<>();

  BoundedChannelWriter(BoundedChannelSession session, Duration timeout) {
    super(session);
    this.session = session;
    this.timeout = timeout;
  }

  @Override
  public IoWriteFuture writeData(Buffer buffer) throws IOException {
    session.recordAnswer();
    IoWriteFuture write = super.writeData(buffer);
    writes.add(write);
    // SSHD's own I/O threads flush a closing channel, and must not block.
    if (writes.size() > MAX_QUEUED_PACKETS && Thread.currentThread().isVirtual()) {
      writes.remove().verify(timeout);
    }
    return write;
  }
}
