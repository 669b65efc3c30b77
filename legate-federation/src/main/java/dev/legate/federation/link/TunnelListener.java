package dev.legate.federation.link;

import com.google.common.net.HostAndPort;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.RefusedException;
import dev.legate.federation.proto.TunnelPart;
import dev.legate.federation.site.Blocking;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loopback port that stands for the RPC port of one node of a peer. It grants no access, because
 * that node requires a certificate.
 */
final class TunnelListener implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(TunnelListener.class);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final NodeIdentity target;
  private final Supplier<Optional<RpcChannel>> carriers;
  private final IntConsumer throttle;
  private final ServerSocket server;

  /** {@code carriers} supplies the connection to a third site for each accepted socket. */
  TunnelListener(
      NodeIdentity target, Supplier<Optional<RpcChannel>> carriers, IntConsumer throttle) {
    this.target = target;
    this.carriers = carriers;
    this.throttle = throttle;
    try {
      server = new ServerSocket(/* port= */ 0, /* backlog= */ 0, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofVirtual().name("tunnel to " + target.node()).start(this::acceptConnections);
  }

  HostAndPort getAddress() {
    return HostAndPort.fromParts(server.getInetAddress().getHostAddress(), server.getLocalPort());
  }

  @Override
  public void close() {
    try {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections() {
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        Thread.ofVirtual().start(() -> forwardConnection(socket));
      } catch (IOException e) {
        logger.debug("The tunnel to {} did not accept a connection", target, e);
        Blocking.sleep(ACCEPT_RETRY_DELAY);
      }
    }
  }

  private void forwardConnection(Socket socket) {
    try (socket) {
      Optional<RpcChannel> carrier = carriers.get();
      if (carrier.isPresent()) {
        try (RpcStream<TunnelPart, TunnelPart> stream =
            carrier.get().openStream(TunnelPipe.METHOD)) {
          stream.send(
              TunnelPart.newBuilder().setSite(target.site()).setNode(target.node()).build(),
              TunnelPipe.IDLE_TIMEOUT);
          new TunnelPipe(target, socket, stream).copyBytes(throttle);
        }
      }
    } catch (IOException | RpcException | RefusedException e) {
      logger.debug("A tunneled connection to {} did not open", target, e);
    }
  }
}
