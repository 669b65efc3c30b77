package dev.legate.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.tls.NodeIdentity;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Makes blocking calls to other nodes' Raft ports over pooled connections.
 *
 * <p>A socket write has no timeout, so a watchdog ends overdue calls by closing their sockets.
 */
final class PeerClient implements AutoCloseable {
  private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(25);
  private static final int MAX_CALLS_PER_PEER = 256;
  private static final int MAX_IDLE_CONNECTIONS_PER_PEER = 64;

  /** The request never left this node. */
  static final class NotSentException extends IOException {
    private static final long serialVersionUID = 1L;

    NotSentException(String node, String reason) {
      super("Cannot reach " + node + ": " + reason);
    }
  }

  private record Pool(BlockingDeque<Connection> idle, Semaphore permits) {}

  private final String site;
  private final SSLContext tls;
  private final Function<String, Optional<NodeAddress>> addresses;
  private final Map<String, Pool> pools = new ConcurrentHashMap<>();
  private final Map<Connection, BooleanSupplier> activeCalls = new ConcurrentHashMap<>();
  private volatile boolean closed;

  PeerClient(String site, SSLContext tls, Function<String, Optional<NodeAddress>> addresses) {
    this.site = site;
    this.tls = tls;
    this.addresses = addresses;
  }

  void start() {
    Thread.ofPlatform().daemon().name("raft-watchdog").start(this::watchCalls);
  }

  byte[] call(String node, PeerRequest request, Duration timeout) throws IOException {
    return call(node, request, timeout, () -> false);
  }

  /** Fails after {@code timeout}, or soon after the non-blocking {@code abandoned} turns true. */
  byte[] call(String node, PeerRequest request, Duration timeout, BooleanSupplier abandoned)
      throws IOException {
    Pool pool =
        pools.computeIfAbsent(
            node,
            _ ->
                new Pool(
                    new LinkedBlockingDeque<>(MAX_IDLE_CONNECTIONS_PER_PEER),
                    new Semaphore(MAX_CALLS_PER_PEER)));
    if (closed || !pool.permits().tryAcquire()) {
      throw new NotSentException(node, closed ? "this node is stopping" : "too many open calls");
    }
    Connection connection = Objects.requireNonNullElseGet(pool.idle().pollFirst(), Connection::new);
    Deadline deadline = Deadline.after(timeout);
    activeCalls.put(connection, () -> deadline.isExpired() || abandoned.getAsBoolean());
    boolean reusable = false;
    try {
      Streams streams = connection.connect(node);
      request.writeTo(streams.output());
      boolean succeeded = streams.input().readBoolean();
      byte[] content = PeerRequest.readContent(streams.input());
      reusable = true;
      if (!succeeded) {
        throw new IOException(node + " answered: " + new String(content, UTF_8));
      }
      return content;
    } finally {
      boolean closedByWatchdog = activeCalls.remove(connection) == null;
      if (closedByWatchdog || !reusable || closed || !pool.idle().offerFirst(connection)) {
        connection.close();
      }
      if (!reusable && (!closedByWatchdog || deadline.isExpired())) {
        // The peer restarted or vanished, which breaks the idle connections too.
        closeIdleConnections(pool);
      }
      pool.permits().release();
    }
  }

  @Override
  public void close() {
    closed = true;
    activeCalls.keySet().forEach(Connection::close);
    pools.values().forEach(PeerClient::closeIdleConnections);
  }

  private static void closeIdleConnections(Pool pool) {
    List<Connection> idle = new ArrayList<>();
    pool.idle().drainTo(idle);
    idle.forEach(Connection::close);
  }

  private void watchCalls() {
    while (!closed || !activeCalls.isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(WATCHDOG_INTERVAL);
      activeCalls.forEach((connection, overdue) -> {
        if (overdue.getAsBoolean() && activeCalls.remove(connection, overdue)) {
          connection.close();
        }
      });
    }
  }

  private record Streams(DataInputStream input, DataOutputStream output) {}

  private final class Connection {
    private final Socket socket = new Socket(Proxy.NO_PROXY);
    private @Nullable Streams streams;

    Streams connect(String node) throws NotSentException {
      if (streams == null) {
        NodeAddress address =
            addresses.apply(node).orElseThrow(() -> new NotSentException(node, "no known address"));
        try {
          streams = openStreams(address);
        } catch (IOException e) {
          throw new NotSentException(node, e.toString());
        }
      }
      return streams;
    }

    void close() {
      PeerServer.closeQuietly(socket);
    }

    private Streams openStreams(NodeAddress address) throws IOException {
      socket.setTcpNoDelay(true);
      socket.connect(new InetSocketAddress(address.host(), address.raftPort()));
      SSLSocket secure =
          (SSLSocket)
              tls.getSocketFactory().createSocket(socket, address.name(), address.raftPort(), true);
      secure.startHandshake();
      NodeIdentity peer = NodeIdentity.ofPeer(secure.getSession());
      if (!peer.equals(new NodeIdentity(site, address.name()))) {
        throw new SSLPeerUnverifiedException(address + " presented the certificate of " + peer);
      }
      return new Streams(
          new DataInputStream(
              new BufferedInputStream(secure.getInputStream(), PeerServer.BUFFER_BYTES)),
          new DataOutputStream(
              new BufferedOutputStream(secure.getOutputStream(), PeerServer.BUFFER_BYTES)));
    }
  }
}
