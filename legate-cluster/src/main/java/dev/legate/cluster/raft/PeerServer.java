package dev.legate.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.tls.NodeIdentity;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the Raft port, with one request at a time on each connection.
 *
 * <p>Each connection has a platform thread: virtual threads are not preempted, so heartbeats would
 * queue behind Git work and cause elections.
 */
final class PeerServer implements AutoCloseable {
  /** The plaintext of one TLS record. */
  static final int BUFFER_BYTES = 16 << 10;

  /** This fits the send buffer of an idle connection, so its writer never waits for the peer. */
  static final int MAX_NONBLOCKING_BYTES = 16_000;

  static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private static final Logger logger = LoggerFactory.getLogger(PeerServer.class);
  private static final int MAX_CONNECTIONS = 4096;

  interface Handler {
    /** The thread that completes the result also sends it. */
    CompletableFuture<byte[]> handle(String callerNode, PeerRequest request) throws IOException;
  }

  private final String site;
  private final SSLContext tls;
  private final Executor executor;
  private final Handler handler;
  private final ServerSocket listener = new BufferedSocket.Listener();
  private final Set<Socket> connections = ConcurrentHashMap.newKeySet();
  private final Thread acceptor =
      Thread.ofPlatform().daemon().name("raft-accept").unstarted(this::acceptConnections);

  PeerServer(String site, SSLContext tls, Executor executor, Handler handler) throws IOException {
    this.site = site;
    this.tls = tls;
    this.executor = executor;
    this.handler = handler;
  }

  void start(InetSocketAddress address) throws IOException {
    listener.setReuseAddress(true);
    try {
      listener.bind(address, MAX_CONNECTIONS);
    } catch (BindException e) {
      throw new IOException("Cannot listen for Raft on " + address + ": " + e.getMessage(), e);
    }
    acceptor.start();
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() {
    closeQuietly(listener);
    connections.forEach(PeerServer::closeQuietly);
    // The port stays bound until the blocked accept has returned.
    Uninterruptibles.joinUninterruptibly(acceptor);
  }

  static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      logger.debug("Cannot close {}", socket, e);
    }
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        connections.add(socket);
        if (listener.isClosed() || connections.size() > MAX_CONNECTIONS) {
          connections.remove(socket);
          socket.close();
        } else {
          Thread.ofPlatform().daemon().name("raft-connection").start(() -> serveConnection(socket));
        }
      } catch (IOException e) {
        if (!listener.isClosed()) {
          logger.warn("Cannot accept a Raft connection", e);
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
      }
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      SSLSocket secure = authenticate(socket);
      String callerNode = NodeIdentity.ofPeer(secure.getSession()).node();
      var input =
          new DataInputStream(new BufferedInputStream(secure.getInputStream(), BUFFER_BYTES));
      var output =
          new DataOutputStream(new BufferedOutputStream(secure.getOutputStream(), BUFFER_BYTES));
      while (true) {
        answerRequest(callerNode, PeerRequest.readFrom(input), output);
      }
    } catch (IOException e) {
      logger.debug("Raft connection from {} ended", socket.getRemoteSocketAddress(), e);
    } finally {
      connections.remove(socket);
    }
  }

  private SSLSocket authenticate(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, null, true);
    secure.setNeedClientAuth(true);
    secure.startHandshake();
    NodeIdentity caller = NodeIdentity.ofPeer(secure.getSession());
    if (!caller.site().equals(site)) {
      throw new SSLPeerUnverifiedException(caller + " does not belong to site " + site);
    }
    socket.setSoTimeout(0);
    return secure;
  }

  private void answerRequest(String callerNode, PeerRequest request, DataOutputStream output) {
    CompletableFuture<byte[]> result;
    try {
      result = handler.handle(callerNode, request);
    } catch (IOException | RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    var _ =
        result
            .thenApply(content -> new PeerReply(/* succeeded= */ true, content))
            .exceptionally(failure -> {
              logger.debug(
                  "{} failed: groupId={}", request.operation(), request.groupId(), failure);
              return PeerReply.ofFailure(requireNonNull(failure.getCause()));
            })
            .thenAccept(reply -> {
              if (reply.content().length <= MAX_NONBLOCKING_BYTES) {
                sendReply(reply, output);
              } else {
                executor.execute(() -> sendReply(reply, output));
              }
            });
  }

  private static void sendReply(PeerReply reply, DataOutputStream output) {
    try {
      reply.writeTo(output);
    } catch (IOException e) {
      // The connection's own thread fails to read as well, and closes it.
      logger.debug("Cannot send a reply", e);
    }
  }
}
