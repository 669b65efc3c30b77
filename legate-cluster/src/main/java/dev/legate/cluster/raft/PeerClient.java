package dev.legate.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.concurrent.Deadline;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Calls other nodes' Raft ports over pooled connections, with one call at a time on each.
 *
 * <p>The caller writes a small request itself, and the connection's thread completes the result. So
 * a call wakes one thread on each node, and what depends on a result must not block.
 *
 * <p>A socket write has no timeout, so a watchdog ends overdue calls by closing their sockets.
 */
final class PeerClient implements AutoCloseable {
  private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(25);
  private static final Duration IDLE_WATCHDOG_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_CALLS_PER_PEER = 256;
  private static final int MAX_IDLE_CONNECTIONS_PER_PEER = 64;

  /** The request never left this node. */
  static final class NotSentException extends IOException {
    private static final long serialVersionUID = 1L;

    NotSentException(String node, String reason) {
      super("Cannot reach " + node + ": " + reason);
    }
  }

  private record Call(
      Pool pool, PeerRequest request, BooleanSupplier overdue, CompletableFuture<byte[]> result) {}

  private final String site;
  private final SSLContext tls;
  private final Executor executor;
  private final Function<String, Optional<NodeAddress>> addresses;
  private final Map<String, Pool> pools = new ConcurrentHashMap<>();
  private final Map<PeerConnection, Call> activeCalls = new ConcurrentHashMap<>();
  private volatile boolean closed;

  PeerClient(
      String site,
      SSLContext tls,
      Executor executor,
      Function<String, Optional<NodeAddress>> addresses) {
    this.site = site;
    this.tls = tls;
    this.executor = executor;
    this.addresses = addresses;
  }

  void start() {
    Thread.ofPlatform().daemon().name("raft-watchdog").start(this::watchCalls);
  }

  static byte[] awaitReply(Future<byte[]> reply) throws IOException {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("The call was interrupted", e);
    }
  }

  /**
   * Never blocks. The result fails with an {@link IOException} after {@code timeout}, or soon after
   * the non-blocking {@code abandoned} turns true.
   */
  CompletableFuture<byte[]> startCall(
      String node, PeerRequest request, Duration timeout, BooleanSupplier abandoned) {
    Pool pool = pools.computeIfAbsent(node, Pool::new);
    if (!pool.permits.tryAcquire()) {
      return CompletableFuture.failedFuture(new NotSentException(node, "too many open calls"));
    }
    Deadline deadline = Deadline.after(timeout);
    Call call =
        new Call(
            pool,
            request,
            () -> closed || deadline.isExpired() || abandoned.getAsBoolean(),
            new CompletableFuture<>());
    PeerConnection connection =
        request.content().size() <= PeerServer.MAX_NONBLOCKING_BYTES
            ? pool.pollIdleConnection(Duration.ZERO)
            : null;
    Optional<String> recentFailure = pool.findRecentFailure();
    if (connection != null) {
      sendRequest(call, connection);
    } else if (recentFailure.isPresent()) {
      failCall(call, new NotSentException(node, recentFailure.get()));
    } else {
      executor.execute(() -> {
        try {
          sendRequest(call, pool.acquireConnection(call.overdue()));
        } catch (NotSentException e) {
          failCall(call, e);
        }
      });
    }
    return call.result();
  }

  /** Returns whether the latest attempt to connect found no process on the port of {@code node}. */
  boolean isRefusing(String node) {
    Pool pool = pools.get(node);
    return pool != null && pool.refusing;
  }

  @Override
  public void close() {
    closed = true;
    pools.values().forEach(Pool::closeIdleConnections);
    activeCalls.keySet().forEach(PeerConnection::close);
  }

  private void sendRequest(Call call, PeerConnection connection) {
    activeCalls.put(connection, call);
    try {
      connection.writeRequest(call.request());
    } catch (IOException e) {
      abortConnection(connection, e);
    }
  }

  private void receiveReplies(PeerConnection connection) {
    try {
      while (true) {
        PeerReply reply = connection.readReply();
        Call call = activeCalls.remove(connection);
        if (call == null) {
          throw new IOException("A reply has no call");
        }
        call.pool().releaseConnection(connection);
        if (reply.succeeded()) {
          call.pool().permits.release();
          call.result().complete(reply.content());
        } else {
          failCall(
              call,
              new IOException(
                  call.pool().node + " answered: " + new String(reply.content(), UTF_8)));
        }
      }
    } catch (IOException e) {
      abortConnection(connection, e);
    }
  }

  private void abortConnection(PeerConnection connection, IOException failure) {
    connection.close();
    Call call = activeCalls.remove(connection);
    if (call != null) {
      // The peer's machine may have restarted, which silently breaks the idle connections too.
      call.pool().closeIdleConnections();
      failCall(call, failure);
    }
  }

  private static void failCall(Call call, IOException failure) {
    call.pool().permits.release();
    call.result().completeExceptionally(failure);
  }

  private void watchCalls() {
    while (!closed || !activeCalls.isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(
          activeCalls.isEmpty() ? IDLE_WATCHDOG_INTERVAL : WATCHDOG_INTERVAL);
      activeCalls.forEach((connection, call) -> {
        if (call.overdue().getAsBoolean() && activeCalls.remove(connection, call)) {
          connection.close();
          failCall(call, new SocketTimeoutException(call.pool().node + " did not answer in time"));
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

    /** Every heartbeat and poll of every shard would otherwise dial a node that is down. */
    private static final Duration HANDSHAKE_RETRY_INTERVAL = Duration.ofMillis(100);

    private final String node;
    private final Semaphore permits = new Semaphore(MAX_CALLS_PER_PEER);

    // No lock: Raft's threads would queue on it behind a virtual thread that waits for a carrier.
    private final Deque<PeerConnection> idle = new ConcurrentLinkedDeque<>();
    private final Semaphore idleCount = new Semaphore(0);
    private volatile Future<?> handshake = CompletableFuture.completedFuture(true);
    private volatile Deadline nextHandshakeRetry = Deadline.after(Duration.ZERO);
    private volatile boolean refusing;

    Pool(String node) {
      this.node = node;
    }

    /** Returns why the peer was unreachable, if it is too early to dial it again. */
    Optional<String> findRecentFailure() {
      Future<?> attempt = handshake;
      return attempt.state() == Future.State.FAILED && !nextHandshakeRetry.isExpired()
          ? Optional.of(attempt.exceptionNow().toString())
          : Optional.empty();
    }

    /** Returns the first connection that another call releases or a handshake produces. */
    PeerConnection acquireConnection(BooleanSupplier overdue) throws NotSentException {
      PeerConnection connection = pollIdleConnection(Duration.ZERO);
      for (int pollCount = 1; connection == null; pollCount++) {
        if (overdue.getAsBoolean()) {
          throw new NotSentException(node, "no connection was available in time");
        }
        Future<?> attempt = startOrJoinHandshake();
        connection = pollIdleConnection(POLL_INTERVAL.multipliedBy(pollCount));
        if (connection == null && attempt.state() == Future.State.FAILED) {
          throw new NotSentException(node, attempt.exceptionNow().toString());
        }
      }
      return connection;
    }

    @Nullable PeerConnection pollIdleConnection(Duration timeout) {
      while (Uninterruptibles.tryAcquireUninterruptibly(idleCount, timeout)) {
        PeerConnection connection = idle.removeFirst();
        if (connection.isOpen()) {
          return connection;
        }
      }
      return null;
    }

    void releaseConnection(PeerConnection connection) {
      boolean retained = idleCount.availablePermits() < MAX_IDLE_CONNECTIONS_PER_PEER;
      if (retained) {
        idle.addFirst(connection);
        idleCount.release();
      }
      if (!retained || closed) {
        connection.close();
      }
    }

    void closeIdleConnections() {
      while (idleCount.tryAcquire()) {
        idle.removeFirst().close();
      }
    }

    private PeerConnection openConnection(NodeAddress address) throws IOException {
      try {
        PeerConnection connection = PeerConnection.open(tls, site, address);
        refusing = false;
        return connection;
      } catch (IOException e) {
        refusing = e instanceof ConnectException;
        throw e;
      }
    }

    private synchronized Future<?> startOrJoinHandshake() {
      if (handshake.state() == Future.State.SUCCESS
          || (handshake.isDone() && nextHandshakeRetry.isExpired())) {
        nextHandshakeRetry = Deadline.after(HANDSHAKE_RETRY_INTERVAL);
        FutureTask<?> task =
            new FutureTask<>(() -> {
              NodeAddress address =
                  addresses.apply(node).orElseThrow(() -> new UnknownHostException(node));
              PeerConnection connection = openConnection(address);
              Thread.ofPlatform()
                  .daemon()
                  .name("raft-replies")
                  .start(() -> receiveReplies(connection));
              releaseConnection(connection);
              return true;
            });
        handshake = task;
        Thread.ofPlatform().daemon().name("raft-handshake").start(task);
      }
      return handshake;
    }
  }
}
