package dev.legate.server.http;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The streams on which this node passes requests to one other node. */
final class ProxyStreamPool {
  /** The receiver keeps a stream open for longer than this. */
  static final Duration MAX_IDLE_TIME = Duration.ofSeconds(30);

  private static final int MAX_IDLE_STREAM_COUNT = 128;

  /**
   * A write that was sent to a paused node cannot go elsewhere, so a node that has been silent for
   * this long must first answer a ping.
   */
  private static final Duration PING_INTERVAL = Duration.ofMillis(50);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
  private static final ProxyRequestPart PING = ProxyRequestPart.newBuilder().setPing(true).build();

  private record IdleStream(
      RpcStream<ProxyRequestPart, ProxyResponsePart> stream, Deadline nextPing, Deadline expiry) {}

  private final Supplier<RpcChannel> channel;
  private final BlockingDeque<IdleStream> idleStreams =
      new LinkedBlockingDeque<>(MAX_IDLE_STREAM_COUNT);
  private final AtomicInteger activeCount = new AtomicInteger();

  ProxyStreamPool(Supplier<RpcChannel> channel) {
    this.channel = channel;
  }

  int getActiveCount() {
    return activeCount.get();
  }

  /** Returns a stream that the caller must release, or empty if the node does not answer. */
  Optional<RpcStream<ProxyRequestPart, ProxyResponsePart>> tryAcquireStream() {
    Deadline deadline = Deadline.after(PING_TIMEOUT);
    IdleStream idle = idleStreams.pollFirst();
    activeCount.incrementAndGet();
    if (idle != null) {
      if (!idle.nextPing().isExpired()
          || (!idle.expiry().isExpired() && sendPing(idle.stream(), deadline))) {
        return Optional.of(idle.stream());
      }
      idle.stream().close();
      closeIdleStreams();
    }
    boolean acquired = false;
    try {
      RpcStream<ProxyRequestPart, ProxyResponsePart> stream =
          channel.get().openStream(NodeProxy.METHOD);
      acquired = sendPing(stream, deadline);
      return acquired ? Optional.of(stream) : Optional.empty();
    } finally {
      if (!acquired) {
        activeCount.decrementAndGet();
      }
    }
  }

  void releaseStream(RpcStream<ProxyRequestPart, ProxyResponsePart> stream, boolean reusable) {
    activeCount.decrementAndGet();
    if (!reusable
        || !idleStreams.offerFirst(
            new IdleStream(stream, Deadline.after(PING_INTERVAL), Deadline.after(MAX_IDLE_TIME)))) {
      stream.close();
    }
  }

  private void closeIdleStreams() {
    List<IdleStream> streams = new ArrayList<>();
    idleStreams.drainTo(streams);
    streams.forEach(idle -> idle.stream().close());
  }

  /** Returns false once the stream has ended. */
  private static boolean sendPing(
      RpcStream<ProxyRequestPart, ProxyResponsePart> stream, Deadline deadline) {
    try {
      stream.send(PING, deadline.getRemaining());
      return stream.receive(deadline.getRemaining()) != null;
    } catch (RpcException e) {
      return false;
    }
  }
}
