package dev.legate.federation.link;

import com.google.common.collect.Comparators;
import dev.legate.cluster.rpc.CallGroup;
import dev.legate.cluster.rpc.ChannelPool;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The connections that carry requests to one node of another site. Small live requests, large ones
 * and bulk data each have their own, so that none waits behind a slower kind in a socket buffer.
 */
final class DataChannels {
  /** With two, a lost packet delays only its own request. */
  private static final int SMALL_CONNECTION_COUNT = 2;

  private static final int STRIPED_CONNECTION_COUNT = 8;

  /** Larger requests would delay the others that share the striped connections. */
  private static final int MAX_STRIPED_BYTES = 2 << 20;

  /** Beyond this, whole requests keep all bulk connections busy, with fewer calls. */
  private static final int MAX_STRIPED_BULK_BYTES = 3 << 19;

  /** On a busy node, a burst of handshakes can delay a heartbeat until it times out. */
  private static final int MAX_CONCURRENT_HANDSHAKES = 4;

  private static final int MIN_CONCURRENT_HANDSHAKES = 2;

  /**
   * A node keeps as many bulk connections to a larger peer as to one of this size, and sends about
   * as many handshakes and keepalives a second (journal/cost-of-many-nodes.md).
   */
  private static final int BASE_NODE_COUNT = 3;

  private final Duration timeout;
  private final int maxHandshakeCount;
  private final int keptBulkCount;
  private final ChannelPool small;
  private final ChannelPool striped;
  private final CallGroup calls = new CallGroup();
  private volatile ChannelPool bulk;

  /** Stays idle until the next cut. It opens only after the first one. */
  private volatile ChannelPool standby;

  private volatile boolean needsStandby;

  DataChannels(
      FederationConfig config, int peerNodeCount, Function<String, RpcChannel> channelsByPurpose) {
    this.timeout = config.progressTimeout();
    this.maxHandshakeCount =
        Math.max(MIN_CONCURRENT_HANDSHAKES, computeShare(MAX_CONCURRENT_HANDSHAKES, peerNodeCount));
    this.keptBulkCount = computeShare(config.bulkConnections(), peerNodeCount);
    this.small = createPool(channelsByPurpose, "live-", SMALL_CONNECTION_COUNT);
    this.striped = createPool(channelsByPurpose, "striped-", STRIPED_CONNECTION_COUNT);
    this.bulk = createPool(channelsByPurpose, "bulk-", config.bulkConnections());
    this.standby = createPool(channelsByPurpose, "standby-", config.bulkConnections());
  }

  static Duration computeKeepaliveInterval(int peerNodeCount) {
    return Comparators.min(
        RpcClient.KEEPALIVE_INTERVAL.multipliedBy(Math.max(1, peerNodeCount / BASE_NODE_COUNT)),
        RpcClient.MAX_KEEPALIVE_INTERVAL);
  }

  SiteResponse sendRequest(SiteRequest request, Traffic traffic) {
    return calls.runCalls(() -> traffic == Traffic.LIVE ? sendLive(request) : sendBulk(request));
  }

  /**
   * Opening a connection takes three round trips. A backlog opens its own on demand, so those come
   * last.
   *
   * @param isPeer false for another replica, which gets only the rare requests of a promotion
   */
  void openConnections(boolean isPeer) {
    int remainingCount = maxHandshakeCount;
    remainingCount -= small.openConnections(small.size(), remainingCount);
    if (!isPeer) {
      return;
    }
    remainingCount -= striped.openConnections(striped.size(), remainingCount);
    for (ChannelPool pool : needsStandby ? List.of(bulk, standby) : List.of(bulk)) {
      remainingCount -= pool.openConnections(keptBulkCount, remainingCount);
    }
  }

  void openStandbyLater() {
    needsStandby = true;
  }

  void cancelCalls() {
    calls.cancelCalls();
  }

  /**
   * A connection that was busy in a cut waits for its retransmission timer, and starts again from
   * one packet. One that was idle sends at its earlier rate at once.
   */
  void replaceBusyPool() {
    ChannelPool interrupted = bulk;
    if (interrupted.getBytesInTransit() > 0) {
      bulk = standby;
      standby = interrupted;
    }
  }

  /** Returns open connections that a backlog leaves idle. */
  List<RpcChannel> listProbeChannels() {
    return striped.listOpenChannels();
  }

  void reconnect() {
    List.of(small, striped, bulk, standby).forEach(ChannelPool::reconnect);
  }

  private SiteResponse sendLive(SiteRequest request) {
    int byteCount = request.getBody().size();
    if (byteCount > MAX_STRIPED_BYTES) {
      return sendBulk(request);
    }
    return byteCount > RpcChannel.MAX_SMALL_BYTES
        ? sendStriped(striped, request)
        : small.call(SiteTransport.SEND, request, timeout);
  }

  /** At the start of a transfer, striping takes all connections through slow start together. */
  private SiteResponse sendBulk(SiteRequest request) {
    int byteCount = request.getBody().size();
    return byteCount > RpcChannel.MAX_SMALL_BYTES
            && bulk.getBytesInTransit() + byteCount <= MAX_STRIPED_BULK_BYTES
        ? sendStriped(bulk, request)
        : bulk.call(SiteTransport.SEND, request, timeout);
  }

  private SiteResponse sendStriped(ChannelPool pool, SiteRequest request) {
    return pool
        .callAll(SiteTransport.SEND, Fragments.splitRequest(request, pool.size()), timeout)
        .stream()
        .filter(response -> !response.getNode().isEmpty())
        .findAny()
        .orElseThrow(() ->
            new RefusedException(Code.UNAVAILABLE, "the peer discarded a part of the request"));
  }

  /** Returns the part of {@code count} that each of a peer's nodes gets. */
  private static int computeShare(int count, int peerNodeCount) {
    return Math.ceilDiv(count * BASE_NODE_COUNT, Math.max(BASE_NODE_COUNT, peerNodeCount));
  }

  private static ChannelPool createPool(
      Function<String, RpcChannel> channelsByPurpose, String prefix, int count) {
    return new ChannelPool(
        IntStream.range(0, count)
            .mapToObj(index -> channelsByPurpose.apply(prefix + index))
            .toList());
  }
}
