package dev.legate.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;

/** An endpoint whose input begins with the bytes that the {@link ConnectionScreen} has read. */
final class PrefixedEndPoint extends SocketChannelEndPoint {
  private final ByteBuffer prefix;
  private final Executor requestExecutor;

  PrefixedEndPoint(
      SocketChannel channel,
      ManagedSelector selector,
      SelectionKey key,
      Scheduler scheduler,
      ByteBuffer prefix,
      Executor requestExecutor) {
    super(channel, selector, key, scheduler);
    this.prefix = prefix;
    this.requestExecutor = requestExecutor;
  }

  /** Returns whether {@code request} is the one that the screen has let pass. */
  static boolean wasScreened(Request request) {
    Connection connection = request.getConnectionMetaData().getConnection();
    return connection.getEndPoint() instanceof PrefixedEndPoint && connection.getMessagesIn() <= 1;
  }

  @Override
  public int fill(ByteBuffer buffer) throws IOException {
    return prefix.hasRemaining() ? BufferUtil.append(buffer, prefix) : super.fill(buffer);
  }

  /** The selector would wait for input that the socket no longer has. */
  @Override
  protected void needsFillInterest() {
    if (prefix.hasRemaining()) {
      requestExecutor.execute(getFillInterest()::fillable);
    } else {
      super.needsFillInterest();
    }
  }
}
