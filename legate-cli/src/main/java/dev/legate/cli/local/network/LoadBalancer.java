package dev.legate.cli.local.network;

import static java.net.StandardSocketOptions.TCP_NODELAY;
import static java.nio.channels.SelectionKey.OP_ACCEPT;
import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;

import com.google.common.base.Stopwatch;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP load balancer over the ready nodes of a site. If a node dies or freezes, reads and small
 * pushes that wait for it go to another node, and its other connections are closed.
 *
 * <p>It is on the path of every push, so it is one event loop with one shared buffer: relaying a
 * message costs one wake-up, one read and one write.
 */
public final class LoadBalancer implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(LoadBalancer.class);
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int BUFFER_BYTES = 256 * 1024;

  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);
  private static final int MISSED_PROBES_TO_REPEAT = 2;

  /** Later than in production, because the nodes of a local cluster can starve each other. */
  private static final int MISSED_PROBES_TO_CLOSE = 12;

  private interface EventHandler {
    void handleEvent(SelectionKey key);
  }

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("load-balancer").factory());
  private final Set<Connection> connections = new HashSet<>();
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
      Stopwatch sinceSweep = Stopwatch.createStarted();
      while (!Thread.interrupted()) {
        selector.select(
            key -> ((EventHandler) key.attachment()).handleEvent(key), SWEEP_INTERVAL.toMillis());
        if (sinceSweep.elapsed().compareTo(SWEEP_INTERVAL) >= 0) {
          sinceSweep.reset().start();
          List.copyOf(connections).forEach(Connection::disconnectSilentBackend);
        }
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
        Connection connection = new Connection(configure(client));
        connections.add(connection);
        connection.connectToNextBackend();
      }
    } catch (IOException e) {
      logger.warn("Accept failed", e);
    }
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

  /** A client's connection, which can outlast connections to several backends. */
  private final class Connection {
    private final SocketChannel client;
    private final PendingRequest request = new PendingRequest();
    private final List<InetSocketAddress> triedAddresses = new ArrayList<>();
    private @Nullable SocketChannel backend;

    Connection(SocketChannel client) {
      this.client = client;
    }

    void connectToNextBackend() {
      for (InetSocketAddress address : pool.orderCandidates()) {
        if (!triedAddresses.contains(address) && tryConnect(address)) {
          return;
        }
      }
      close();
    }

    void disconnectSilentBackend() {
      int missedCount = pool.countMissedProbes(triedAddresses.getLast());
      if (missedCount >= MISSED_PROBES_TO_REPEAT
          && pool.hasReadyBackend()
          && request.isRepeatable()) {
        connectToNextBackend();
      } else if (missedCount >= MISSED_PROBES_TO_CLOSE) {
        close();
      }
    }

    private boolean tryConnect(InetSocketAddress address) {
      triedAddresses.add(address);
      closeBackend();
      try {
        // Until the relay starts, the client's events would go to the previous backend.
        client.register(selector, 0, (EventHandler) _ -> {});
        SocketChannel channel = configure(SocketChannel.open());
        backend = channel;
        // On loopback, a connection is established at once unless the accept queue is full.
        if (channel.connect(address) || channel.finishConnect()) {
          startRelay(channel);
        } else {
          channel.register(selector, OP_CONNECT, (EventHandler) _ -> finishConnecting(channel));
        }
        return true;
      } catch (IOException e) {
        logger.debug("Backend refused a connection", e);
        return false;
      }
    }

    private void finishConnecting(SocketChannel channel) {
      try {
        if (channel.finishConnect()) {
          startRelay(channel);
        }
      } catch (IOException e) {
        connectToNextBackend();
      }
    }

    private void startRelay(SocketChannel channel) throws IOException {
      SelectionKey clientKey = client.register(selector, OP_READ);
      SelectionKey backendKey = channel.register(selector, OP_READ);
      Pipe requests = new Pipe(clientKey, backendKey, request::appendBytes);
      Pipe responses = new Pipe(backendKey, clientKey, _ -> recordResponse());
      clientKey.attach((EventHandler) key -> relay(key, requests, responses));
      backendKey.attach((EventHandler) key -> relay(key, requests, responses));
      requests.writeData(request.copyBytes());
    }

    private void recordResponse() {
      request.clear();
      triedAddresses.subList(0, triedAddresses.size() - 1).clear();
    }

    private void relay(SelectionKey key, Pipe requests, Pipe responses) {
      boolean isBroken = false;
      try {
        requests.handleEvent(key);
        responses.handleEvent(key);
        requests.propagateEnd();
        if (responses.hasEnded && !request.isRepeatable()) {
          responses.propagateEnd();
        }
      } catch (IOException e) {
        logger.debug("Connection reset", e);
        isBroken = true;
      }
      if ((isBroken || responses.hasEnded) && !requests.hasEnded && request.isRepeatable()) {
        connectToNextBackend();
      } else if (isBroken || (requests.hasEnded && responses.hasEnded)) {
        close();
      }
    }

    private void close() {
      connections.remove(this);
      closeChannel(client);
      closeBackend();
    }

    private void closeBackend() {
      if (backend != null) {
        closeChannel(backend);
      }
    }
  }

  /** One direction of a connection. It stops reading while the destination is full. */
  private final class Pipe {
    private final SelectionKey sourceKey;
    private final SelectionKey destinationKey;
    private final SocketChannel source;
    private final SocketChannel destination;
    private final Consumer<ByteBuffer> observer;
    private @Nullable ByteBuffer pending;
    private boolean hasEnded;

    Pipe(SelectionKey sourceKey, SelectionKey destinationKey, Consumer<ByteBuffer> observer) {
      this.observer = observer;
      this.sourceKey = sourceKey;
      this.destinationKey = destinationKey;
      source = (SocketChannel) sourceKey.channel();
      destination = (SocketChannel) destinationKey.channel();
    }

    void handleEvent(SelectionKey key) throws IOException {
      if (key.equals(destinationKey) && key.isValid() && key.isWritable()) {
        writePending();
      }
      if (key.equals(sourceKey) && key.isValid() && key.isReadable()) {
        transfer();
      }
    }

    private void transfer() throws IOException {
      if (source.read(buffer.clear()) < 0) {
        hasEnded = true;
        sourceKey.interestOpsAnd(~OP_READ);
        return;
      }
      observer.accept(buffer.flip());
      writeData(buffer);
    }

    void propagateEnd() throws IOException {
      if (hasEnded) {
        destination.shutdownOutput();
      }
    }

    void writeData(ByteBuffer data) throws IOException {
      destination.write(data);
      if (data.hasRemaining()) {
        pending = ByteBuffer.allocate(data.remaining()).put(data).flip();
        sourceKey.interestOpsAnd(~OP_READ);
        destinationKey.interestOpsOr(OP_WRITE);
      }
    }

    private void writePending() throws IOException {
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
