package dev.legate.cli.local.network;

import static java.net.StandardSocketOptions.SO_KEEPALIVE;
import static java.net.StandardSocketOptions.TCP_NODELAY;
import static java.nio.channels.SelectionKey.OP_ACCEPT;
import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP load balancer over the ready nodes of a site.
 *
 * <p>It is on the path of every push, so it is one event loop with one shared buffer: relaying a
 * message costs one wake-up, one read and one write.
 */
public final class LoadBalancer implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(LoadBalancer.class);
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int KEEPALIVE_IDLE_SECONDS = 15;
  private static final int BUFFER_BYTES = 256 * 1024;

  private interface EventHandler {
    void handleEvent(SelectionKey key);
  }

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("load-balancer").factory());
  private final Selector selector;
  private final ServerSocketChannel listener;
  private final BackendPool pool;

  private LoadBalancer(InetSocketAddress address, BackendPool pool) throws IOException {
    this.pool = pool;
    selector = Selector.open();
    listener = ServerSocketChannel.open().bind(address, ACCEPT_BACKLOG);
    EventHandler acceptor = _ -> acceptConnection();
    listener.configureBlocking(false).register(selector, OP_ACCEPT, acceptor);
  }

  public static LoadBalancer start(InetSocketAddress address, List<InetSocketAddress> backends)
      throws IOException {
    BackendPool pool = new BackendPool(backends);
    LoadBalancer balancer = new LoadBalancer(address, pool);
    backends.forEach(backend -> balancer.threads.execute(() -> pool.pollReadiness(backend)));
    balancer.threads.execute(balancer::runEventLoop);
    return balancer;
  }

  public int getPort() {
    return listener.socket().getLocalPort();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void runEventLoop() {
    try (selector) {
      while (!Thread.interrupted()) {
        selector.select(key -> ((EventHandler) key.attachment()).handleEvent(key));
      }
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnection() {
    try {
      SocketChannel client = listener.accept();
      if (client != null) {
        connectToNextBackend(configure(client), pool.orderCandidates().iterator());
      }
    } catch (IOException e) {
      logger.warn("Accept failed", e);
    }
  }

  private void connectToNextBackend(SocketChannel client, Iterator<InetSocketAddress> candidates) {
    while (candidates.hasNext()) {
      try {
        SocketChannel backend = configure(SocketChannel.open());
        // A backend that loses power closes nothing. Only a probe ends its connections.
        backend.setOption(SO_KEEPALIVE, true).setOption(TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        // On loopback, a connection is established at once unless the accept queue is full.
        if (backend.connect(candidates.next()) || backend.finishConnect()) {
          startRelay(client, backend);
        } else {
          EventHandler connector = _ -> finishConnecting(client, backend, candidates);
          backend.register(selector, OP_CONNECT, connector);
        }
        return;
      } catch (IOException e) {
        logger.debug("Backend refused a connection", e);
      }
    }
    closeChannel(client);
  }

  private void finishConnecting(
      SocketChannel client, SocketChannel backend, Iterator<InetSocketAddress> candidates) {
    try {
      if (backend.finishConnect()) {
        startRelay(client, backend);
      }
    } catch (IOException e) {
      connectToNextBackend(client, candidates);
    }
  }

  private void startRelay(SocketChannel client, SocketChannel backend) throws IOException {
    SelectionKey clientKey = client.register(selector, OP_READ);
    SelectionKey backendKey = backend.register(selector, OP_READ);
    Pipe requests = new Pipe(clientKey, backendKey);
    Pipe responses = new Pipe(backendKey, clientKey);
    clientKey.attach((EventHandler) key -> relay(key, requests, responses));
    backendKey.attach((EventHandler) key -> relay(key, responses, requests));
  }

  private static void relay(SelectionKey key, Pipe inbound, Pipe outbound) {
    try {
      if (key.isValid() && key.isWritable()) {
        outbound.writePending();
      }
      if (key.isValid() && key.isReadable()) {
        inbound.transfer();
      }
      if (!inbound.hasEnded || !outbound.hasEnded) {
        return;
      }
    } catch (IOException e) {
      logger.debug("Connection reset", e);
    }
    closeChannel(inbound.source);
    closeChannel(inbound.destination);
  }

  private static SocketChannel configure(SocketChannel channel) throws IOException {
    channel.configureBlocking(false);
    return channel.setOption(TCP_NODELAY, true);
  }

  private static void closeChannel(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      logger.debug("Close failed", e);
    }
  }

  /** One direction of a connection. It stops reading while the destination is full. */
  private final class Pipe {
    private final SelectionKey sourceKey;
    private final SelectionKey destinationKey;
    private final SocketChannel source;
    private final SocketChannel destination;
    private @Nullable ByteBuffer pending;
    private boolean hasEnded;

    Pipe(SelectionKey sourceKey, SelectionKey destinationKey) {
      this.sourceKey = sourceKey;
      this.destinationKey = destinationKey;
      source = (SocketChannel) sourceKey.channel();
      destination = (SocketChannel) destinationKey.channel();
    }

    void transfer() throws IOException {
      if (source.read(buffer.clear()) < 0) {
        hasEnded = true;
        sourceKey.interestOpsAnd(~OP_READ);
        destination.shutdownOutput();
        return;
      }
      destination.write(buffer.flip());
      if (buffer.hasRemaining()) {
        pending = ByteBuffer.allocate(buffer.remaining()).put(buffer).flip();
        sourceKey.interestOpsAnd(~OP_READ);
        destinationKey.interestOpsOr(OP_WRITE);
      }
    }

    void writePending() throws IOException {
      if (pending != null) {
        destination.write(pending);
        if (!pending.hasRemaining()) {
          pending = null;
          destinationKey.interestOpsAnd(~OP_WRITE);
          sourceKey.interestOpsOr(OP_READ);
        }
      }
    }
  }
}
