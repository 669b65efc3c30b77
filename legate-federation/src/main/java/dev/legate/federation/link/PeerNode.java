package dev.legate.federation.link;

import com.google.common.net.HostAndPort;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.federation.proto.HeartbeatReply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The connections to one node of another site. Heartbeats, small requests and bulk data each have
 * their own, so that none waits behind a slower kind in a socket buffer.
 */
final class PeerNode {
  /** A heartbeat that was answered. */
  record Contact(HeartbeatReply reply, Duration roundTripTime) {}

  private final String name;
  private final RpcChannel controlChannel;
  private final RpcChannel liveChannel;
  private final List<RpcChannel> bulkChannels;
  private final AtomicInteger nextBulkIndex = new AtomicInteger();
  private volatile Optional<Contact> contact = Optional.empty();

  PeerNode(RpcClient client, NodeIdentity identity, HostAndPort address, int bulkConnectionCount) {
    Function<String, RpcChannel> channels =
        purpose -> client.getChannel(identity, address.getHost(), address.getPort(), purpose);
    this.name = identity.node();
    this.controlChannel = channels.apply("control");
    this.liveChannel = channels.apply("live");
    this.bulkChannels =
        IntStream.range(0, bulkConnectionCount).mapToObj(i -> channels.apply("bulk-" + i)).toList();
  }

  String name() {
    return name;
  }

  RpcChannel controlChannel() {
    return controlChannel;
  }

  RpcChannel selectChannel(boolean bulk) {
    return bulk
        ? bulkChannels.get(Math.floorMod(nextBulkIndex.getAndIncrement(), bulkChannels.size()))
        : liveChannel;
  }

  /** Returns the last heartbeat, unless it failed. */
  Optional<Contact> findContact() {
    return contact;
  }

  boolean isReachable() {
    return contact.isPresent();
  }

  boolean isReady() {
    return contact.filter(last -> last.reply().getReady()).isPresent();
  }

  void markReachable(Contact newContact) {
    contact = Optional.of(newContact);
    // Opening a connection takes three round trips, which no request should pay for.
    liveChannel.checkConnected();
    bulkChannels.forEach(RpcChannel::checkConnected);
  }

  /** Drops the connections: TCP can take minutes to notice a silent cut, and to notice its end. */
  void markUnreachable() {
    boolean wasReachable = isReachable();
    contact = Optional.empty();
    controlChannel.reconnect();
    if (wasReachable) {
      dropDataConnections();
    }
  }

  void dropDataConnections() {
    liveChannel.reconnect();
    bulkChannels.forEach(RpcChannel::reconnect);
  }
}
