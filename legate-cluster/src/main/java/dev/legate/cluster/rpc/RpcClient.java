package dev.legate.cluster.rpc;

import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.tls.TlsFiles;
import io.grpc.ChannelCredentials;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The node's outgoing connections, to nodes of any site. */
public final class RpcClient implements AutoCloseable {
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
    int windowBytes =
        peer.site().equals(site)
            ? RpcChannel.SAME_SITE_WINDOW_BYTES
            : RpcChannel.FLOW_CONTROL_WINDOW_BYTES;
    RpcChannel channel =
        channels.computeIfAbsent(
            new ChannelKey(peer, host, port, purpose),
            _ -> new RpcChannel(peer, host, port, credentials, windowBytes));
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
