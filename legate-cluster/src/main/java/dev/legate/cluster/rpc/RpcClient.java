package dev.legate.cluster.rpc;

import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.tls.TlsFiles;
import io.grpc.ChannelCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The node's outgoing connections, to nodes of any site. */
public final class RpcClient implements AutoCloseable {
  /** The purpose of the connections that carry snapshots of shards. */
  public static final String SNAPSHOT_CHANNEL = "snapshots";

  /** Begins the purposes of the connections that carry users' requests to another site. */
  public static final String PROXY_CHANNEL_PREFIX = "proxy-";

  /**
   * On a busy machine, a round trip takes tens of milliseconds. A node copies few shards at once.
   */
  private static final int SNAPSHOT_WINDOW_BYTES = 4 << 20;

  /** A connection is pinged after it has received nothing for this long. */
  public static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(10);

  /** Beyond this, the server would send pings of its own. */
  public static final Duration MAX_KEEPALIVE_INTERVAL =
      RpcServer.KEEPALIVE_INTERVAL.minusSeconds(2);

  private record ChannelKey(NodeIdentity peer, String host, int port, String purpose) {}

  private final String site;
  private final ChannelCredentials credentials;
  private final Map<ChannelKey, RpcChannel> channels = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public RpcClient(String site, TlsFiles tls) throws IOException {
    this.site = site;
    credentials = RpcCredentials.createForClient(tls);
  }

  /**
   * Returns the shared channel to {@code host:port}, where the server must prove to be {@code
   * peer}. Each {@code purpose} has its own TCP connection, so that bulk data cannot delay other
   * calls.
   */
  public RpcChannel getChannel(NodeIdentity peer, String host, int port, String purpose) {
    return getChannel(peer, host, port, purpose, KEEPALIVE_INTERVAL);
  }

  /** The first call for a channel decides its {@code keepaliveInterval}. */
  public RpcChannel getChannel(
      NodeIdentity peer, String host, int port, String purpose, Duration keepaliveInterval) {
    int sameSiteBytes =
        purpose.equals(SNAPSHOT_CHANNEL)
            ? SNAPSHOT_WINDOW_BYTES
            : RpcChannel.SAME_SITE_WINDOW_BYTES;
    int otherSiteBytes =
        purpose.startsWith(PROXY_CHANNEL_PREFIX)
            ? RpcChannel.OTHER_SITE_WINDOW_BYTES
            : RpcChannel.FLOW_CONTROL_WINDOW_BYTES;
    int windowBytes = peer.site().equals(site) ? sameSiteBytes : otherSiteBytes;
    RpcChannel channel =
        channels.computeIfAbsent(
            new ChannelKey(peer, host, port, purpose),
            _ ->
                new RpcChannel(
                    peer,
                    host,
                    port,
                    credentials,
                    windowBytes,
                    keepaliveInterval,
                    !peer.site().equals(site)));
    if (closed) {
      channel.close();
    }
    return channel;
  }

  /** Stops using the connections to a node of this site, which an outage may have left silent. */
  public void renewConnections(String node) {
    NodeIdentity peer = new NodeIdentity(site, node);
    channels.values().stream()
        .filter(channel -> channel.peer().equals(peer))
        .forEach(RpcChannel::renewConnection);
  }

  @Override
  public void close() {
    closed = true;
    channels.values().forEach(RpcChannel::close);
  }
}
