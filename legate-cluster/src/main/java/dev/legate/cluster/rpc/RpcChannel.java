package dev.legate.cluster.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.legate.cluster.tls.NodeIdentity;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One multiplexed TCP connection to one node, opened on first use and after each failure. */
public final class RpcChannel {
  /** Fits into TCP's initial congestion window, so no congestion control delays it. */
  public static final int MAX_SMALL_BYTES = 8 << 10;

  /**
   * Exceeds Linux's default send buffer of 4 MiB, which is what limits a connection: to about 100
   * Mbit/s at a round trip of 190 ms.
   */
  static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;

  /**
   * Each stream buffers this much direct memory while its reader waits, as a proxying node does for
   * a slow client. gRPC sets no limit on the sum of a connection's streams. A server has one window
   * for all sites, so a caller that streams its request must keep to this one itself.
   */
  public static final int SAME_SITE_WINDOW_BYTES = 512 << 10;

  /** Like {@link #SAME_SITE_WINDOW_BYTES}, across the link. Two of them fill a send buffer. */
  public static final int OTHER_SITE_WINDOW_BYTES = 2 << 20;

  private static final int MAX_TRAILER_BYTES = 1 << 20;

  /** No server registers it, so the transport answers, even if all handler threads are busy. */
  private static final RpcMethod<Empty, Empty> PROBE =
      RpcMethod.unary("legate.Rpc/Probe", Empty.getDefaultInstance(), Empty.getDefaultInstance());

  private final NodeIdentity peer;
  private final NettyChannelBuilder builder;
  private final AtomicLong bytesInTransit = new AtomicLong();
  private volatile ManagedChannel channel;

  /** The latest connection, if {@link #peer} belongs to another site. */
  private volatile Optional<LinkSocket> socket = Optional.empty();

  RpcChannel(
      NodeIdentity peer,
      String host,
      int port,
      ChannelCredentials credentials,
      int windowBytes,
      Duration keepaliveInterval,
      boolean isOtherSite) {
    this.peer = peer;
    builder =
        NettyChannelBuilder.forAddress(host, port, credentials)
            .overrideAuthority(peer.toDnsName())
            // The JVM's proxy settings are for webhooks and identity providers.
            .proxyDetector(_ -> null)
            .directExecutor()
            .disableRetry()
            .disableServiceConfigLookUp()
            .maxInboundMessageSize(RpcMethod.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(MAX_TRAILER_BYTES)
            .flowControlWindow(windowBytes)
            .keepAliveTime(keepaliveInterval.toSeconds(), SECONDS)
            .keepAliveTimeout(20, SECONDS)
            .keepAliveWithoutCalls(true);
    Sockets.configureClient(
        builder,
        connected -> {
          if (isOtherSite) {
            socket = Optional.of(new LinkSocket(connected));
            if (bytesInTransit.get() > MAX_SMALL_BYTES) {
              preparePooledTransfer(/* idle= */ false);
            }
          }
        });
    channel = builder.build();
  }

  public NodeIdentity peer() {
    return peer;
  }

  /**
   * Calls a unary method.
   *
   * @throws RefusedException if the handler threw it
   * @throws RpcException on any other failure, or after {@code timeout}
   */
  public <Q extends Message, R extends Message> R call(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    return startCall(method, request, timeout, () -> {}).awaitResponse();
  }

  /** Starts a streaming call, which the caller must close. */
  public <Q extends Message, R extends Message> RpcStream<Q, R> openStream(RpcMethod<Q, R> method) {
    skipBackoff();
    socket.ifPresent(present -> present.prepareTransfer(/* idle= */ false));
    CallerStream<Q, R> stream = new CallerStream<>(channel, method.descriptor(), peer.node());
    stream.start();
    return stream;
  }

  /** Returns whether the connection is established, and starts to establish it if not. */
  public boolean checkConnected() {
    skipBackoff();
    return channel.getState(true) == ConnectivityState.READY;
  }

  /**
   * Returns a test for whether the present connection to another site is still open, and can resume
   * promptly after an outage.
   */
  public BooleanSupplier watchConnection() {
    Optional<LinkSocket> present = socket;
    return () -> present.filter(LinkSocket::isResumable).isPresent();
  }

  /** Returns whether the server answers a call within {@code timeout}, with any status. */
  public boolean probeServer(Duration timeout) {
    try {
      var _ = call(PROBE, Empty.getDefaultInstance(), timeout);
      return true;
    } catch (RpcException e) {
      return e.getCode() != Status.Code.UNAVAILABLE && e.getCode() != Status.Code.DEADLINE_EXCEEDED;
    }
  }

  /** Fails all calls in progress and drops the connection, for a link that has gone silent. */
  public void reconnect() {
    replaceConnection(ManagedChannel::shutdownNow);
  }

  <Q extends Message, R extends Message> UnaryCall<Q, R> startCall(
      RpcMethod<Q, R> method, Q request, Duration timeout, Runnable arrivalListener) {
    skipBackoff();
    var call = new UnaryCall<>(channel, method.descriptor(), timeout, peer.node(), arrivalListener);
    call.sendRequest(request);
    return call;
  }

  /** Counts a request that is about to be sent, until the result runs. */
  Runnable addBytesInTransit(int byteCount) {
    long earlierBytes = bytesInTransit.getAndAdd(byteCount);
    if (earlierBytes + byteCount > MAX_SMALL_BYTES) {
      preparePooledTransfer(/* idle= */ earlierBytes == 0);
    }
    return () -> bytesInTransit.addAndGet(-byteCount);
  }

  long getBytesInTransit() {
    return bytesInTransit.get();
  }

  boolean isConnected() {
    return channel.getState(false) == ConnectivityState.READY;
  }

  private void preparePooledTransfer(boolean idle) {
    socket.ifPresent(present -> present.preparePooledTransfer(idle));
  }

  /** Uses a new connection for later calls, and lets those in progress finish. */
  void renewConnection() {
    replaceConnection(ManagedChannel::shutdown);
  }

  private synchronized void replaceConnection(Consumer<ManagedChannel> shutDown) {
    ManagedChannel previous = channel;
    if (!previous.isShutdown()) {
      channel = builder.build();
      shutDown.accept(previous);
    }
  }

  synchronized void close() {
    channel.shutdownNow();
  }

  /** gRPC would wait up to two minutes before it dials a node that has been down. */
  private synchronized void skipBackoff() {
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      reconnect();
    }
  }
}
