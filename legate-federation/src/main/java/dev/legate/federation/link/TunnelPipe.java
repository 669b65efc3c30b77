package dev.legate.federation.link;

import com.google.protobuf.ByteString;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.RefusedException;
import dev.legate.federation.proto.TunnelPart;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies bytes between a socket and a stream of a {@link Tunnel}, at either end of the stream. */
record TunnelPipe(NodeIdentity target, Socket socket, RpcStream<TunnelPart, TunnelPart> stream) {
  static final RpcMethod<TunnelPart, TunnelPart> METHOD =
      RpcMethod.streaming(
              "Federation/Tunnel", TunnelPart.getDefaultInstance(), TunnelPart.getDefaultInstance())
          .allowOtherSites();

  /** A live connection carries a keepalive ping every ten seconds. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private static final Logger logger = LoggerFactory.getLogger(TunnelPipe.class);
  private static final int CHUNK_BYTES = 32 << 10;

  private interface Copy {
    void run() throws IOException;
  }

  /**
   * Returns when either direction has ended, and closes both.
   *
   * @param throttle is called with the size of each chunk before it enters the stream
   */
  void copyBytes(IntConsumer throttle) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) IDLE_TIMEOUT.toMillis());
    Thread.ofVirtual().start(() -> copyAndClose(() -> copyToStream(throttle)));
    copyAndClose(this::copyToSocket);
  }

  private void copyToStream(IntConsumer throttle) throws IOException {
    InputStream input = socket.getInputStream();
    byte[] buffer = new byte[CHUNK_BYTES];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      throttle.accept(count);
      stream.send(
          TunnelPart.newBuilder().setContent(ByteString.copyFrom(buffer, 0, count)).build(),
          IDLE_TIMEOUT);
    }
  }

  private void copyToSocket() throws IOException {
    for (TunnelPart part = stream.receive(IDLE_TIMEOUT);
        part != null;
        part = stream.receive(IDLE_TIMEOUT)) {
      part.getContent().writeTo(socket.getOutputStream());
    }
  }

  private void copyAndClose(Copy copy) {
    try (socket;
        stream) {
      copy.run();
    } catch (IOException | RpcException | RefusedException e) {
      logger.debug("A tunneled connection to {} has ended", target, e);
    }
  }
}
