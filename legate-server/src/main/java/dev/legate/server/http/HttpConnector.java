package dev.legate.server.http;

import com.google.common.collect.MapMaker;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.IO;
import org.eclipse.jetty.util.VirtualThreads;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * A connector for short connections, because Git opens one for each command. Jetty would wake a
 * platform thread to accept each, another to create its endpoint, and a third to destroy that.
 */
final class HttpConnector extends ServerConnector {
  /** The selectors accept connections themselves. */
  private static final int ACCEPTOR_COUNT = 0;

  private static final int SELECTOR_COUNT =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);

  private final Optional<ConnectionScreen> screen;

  /** What the screen has read, until the channel has an endpoint. */
  private final Map<SelectableChannel, ByteBuffer> prefixes = new MapMaker().weakKeys().makeMap();

  HttpConnector(Server server, Optional<ConnectionScreen> screen, ConnectionFactory... factories) {
    super(server, ACCEPTOR_COUNT, SELECTOR_COUNT, factories);
    this.screen = screen;
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) throws IOException {
    ByteBuffer prefix = prefixes.remove(channel);
    if (prefix == null) {
      return super.newEndPoint(channel, selector, key);
    }
    Executor requestExecutor = VirtualThreads.getVirtualThreadsExecutor(getExecutor());
    var endPoint =
        new PrefixedEndPoint(channel, selector, key, getScheduler(), prefix, requestExecutor);
    endPoint.setIdleTimeout(getIdleTimeout());
    return endPoint;
  }

  @Override
  protected SelectorManager newSelectorManager(
      Executor executor, Scheduler scheduler, int selectorCount) {
    return new ServerConnectorManager(executor, scheduler, selectorCount) {
      @Override
      protected void accepted(SelectableChannel channel) throws IOException {
        if (passesScreen((SocketChannel) channel)) {
          super.accepted(channel);
        }
      }

      @Override
      protected void execute(Runnable task) {
        switch (task) {
          // Creates an endpoint, without blocking.
          case ManagedSelector.SelectorUpdate _ -> task.run();
          // Destroys an endpoint, which calls listeners.
          case Closeable _ -> Thread.startVirtualThread(task);
          default -> super.execute(task);
        }
      }
    };
  }

  private boolean passesScreen(SocketChannel channel) {
    if (screen.isEmpty()) {
      return true;
    }
    try {
      Optional<ByteBuffer> prefix = screen.get().screenConnection(channel);
      prefix.filter(ByteBuffer::hasRemaining).ifPresent(bytes -> prefixes.put(channel, bytes));
      return prefix.isPresent();
    } catch (IOException _) {
      // The client has reset the connection.
      IO.close(channel);
      return false;
    }
  }
}
