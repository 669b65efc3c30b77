package dev.legate.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.concurrent.Deadline;
import java.io.IOException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.net.ssl.SSLContext;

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

  private final String site;
  private final SSLContext tls;
  private final Function<String, Optional<NodeAddress>> addresses;
  private final Map<String, Pool> pools = new ConcurrentHashMap<>();
  private final Map<PeerConnection, BooleanSupplier> activeCalls = new ConcurrentHashMap<>();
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
    Pool pool = pools.computeIfAbsent(node, Pool::new);
    if (!pool.permits.tryAcquire()) {
      throw new NotSentException(node, "too many open calls");
    }
    try {
      Deadline deadline = Deadline.after(timeout);
      PeerReply reply =
          exchange(pool, request, () -> closed || deadline.isExpired() || abandoned.getAsBoolean());
      if (!reply.succeeded()) {
        throw new IOException(node + " answered: " + new String(reply.content(), UTF_8));
      }
      return reply.content();
    } finally {
      pool.permits.release();
    }
  }

  @Override
  public void close() {
    closed = true;
    pools.values().forEach(Pool::closeIdleConnections);
    activeCalls.keySet().forEach(PeerConnection::close);
  }

  private PeerReply exchange(Pool pool, PeerRequest request, BooleanSupplier overdue)
      throws IOException {
    PeerConnection connection = pool.acquireConnection(overdue);
    activeCalls.put(connection, overdue);
    try {
      PeerReply reply = connection.exchange(request);
      if (activeCalls.remove(connection, overdue)) {
        pool.releaseConnection(connection);
      }
      return reply;
    } catch (IOException e) {
      connection.close();
      if (activeCalls.remove(connection, overdue)) {
        // Not the watchdog's doing: the peer has restarted, which breaks the idle connections too.
        pool.closeIdleConnections();
      }
      throw e;
    }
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

  /**
   * The connections to one peer. It makes one handshake at a time, which outlives the call that
   * needed it. Otherwise timeouts at a slow peer cause handshakes that keep it slow.
   */
  private final class Pool {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final String node;
    private final Semaphore permits = new Semaphore(MAX_CALLS_PER_PEER);
    private final BlockingDeque<PeerConnection> idle =
        new LinkedBlockingDeque<>(MAX_IDLE_CONNECTIONS_PER_PEER);
    private Future<?> handshake = CompletableFuture.completedFuture(true);

    Pool(String node) {
      this.node = node;
    }

    /** Returns the first connection that another call releases or a handshake produces. */
    PeerConnection acquireConnection(BooleanSupplier overdue) throws NotSentException {
      PeerConnection connection = idle.pollFirst();
      try {
        while (connection == null) {
          if (overdue.getAsBoolean()) {
            throw new NotSentException(node, "no connection was available in time");
          }
          Future<?> attempt = startOrJoinHandshake();
          connection = idle.pollFirst(POLL_INTERVAL.toMillis(), MILLISECONDS);
          if (connection == null && attempt.state() == Future.State.FAILED) {
            throw new NotSentException(node, attempt.exceptionNow().toString());
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new NotSentException(node, "the call was interrupted");
      }
      return connection;
    }

    void releaseConnection(PeerConnection connection) {
      if (!idle.offerFirst(connection) || closed) {
        connection.close();
      }
    }

    void closeIdleConnections() {
      List<PeerConnection> connections = new ArrayList<>();
      idle.drainTo(connections);
      connections.forEach(PeerConnection::close);
    }

    private synchronized Future<?> startOrJoinHandshake() {
      if (handshake.isDone()) {
        FutureTask<?> task =
            new FutureTask<>(() -> {
              NodeAddress address =
                  addresses.apply(node).orElseThrow(() -> new UnknownHostException(node));
              releaseConnection(PeerConnection.open(tls, site, address));
              return true;
            });
        handshake = task;
        Thread.ofPlatform().daemon().name("raft-handshake").start(task);
      }
      return handshake;
    }
  }
}
