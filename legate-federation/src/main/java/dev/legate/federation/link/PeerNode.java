package dev.legate.federation.link;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import dev.legate.cluster.SiteRpc;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.proto.Heartbeat;
import dev.legate.federation.proto.HeartbeatReply;
import dev.legate.federation.proto.RelayRequest;
import dev.legate.federation.proto.RelayResponse;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to one node of another site. Heartbeats, small requests and bulk data each have
 * their own, so that none waits behind a slower kind in a socket buffer. While they are down,
 * requests go through a {@link Relay}, if one reaches the node.
 */
final class PeerNode {
  /** A heartbeat that was answered. */
  record Contact(HeartbeatReply reply, Duration roundTripTime) {}

  private record RelayedContact(Relay relay, Contact contact) {}

  private static final Logger logger = LoggerFactory.getLogger(PeerNode.class);

  private final LocalSite site;
  private final FederationConfig config;
  private final NodeIdentity identity;
  private final RpcChannel controlChannel;
  private final RpcChannel liveChannel;
  private final RpcChannel relayChannel;
  private final List<RpcChannel> bulkChannels;
  private final AtomicInteger nextBulkIndex = new AtomicInteger();
  private volatile Optional<Contact> directContact = Optional.empty();
  private volatile Optional<RelayedContact> relayedContact = Optional.empty();
  private volatile boolean refusesThisNode;

  PeerNode(
      LocalSite site,
      SiteRpc cluster,
      FederationConfig config,
      NodeIdentity identity,
      HostAndPort address) {
    Function<String, RpcChannel> channels =
        purpose ->
            cluster.rpcClient().getChannel(identity, address.getHost(), address.getPort(), purpose);
    this.site = site;
    this.config = config;
    this.identity = identity;
    this.controlChannel = channels.apply("control");
    this.liveChannel = channels.apply("live");
    this.relayChannel = channels.apply("relay");
    this.bulkChannels =
        IntStream.range(0, config.bulkConnections())
            .mapToObj(i -> channels.apply("bulk-" + i))
            .toList();
  }

  String name() {
    return identity.node();
  }

  /** Returns the last heartbeat, unless it failed. */
  Optional<Contact> findContact() {
    return directContact.or(() -> relayedContact.map(RelayedContact::contact));
  }

  boolean isReachable() {
    return findContact().isPresent();
  }

  boolean isDirect() {
    return directContact.isPresent();
  }

  /** Returns whether the last direct heartbeat was refused, because this node is not a member. */
  boolean refusesThisNode() {
    return refusesThisNode;
  }

  boolean isReady() {
    return findContact().filter(last -> last.reply().getReady()).isPresent();
  }

  /** Returns false for a node that was replaced by {@code incarnation}. */
  boolean hasIncarnation(int incarnation) {
    return findContact()
        .filter(last -> last.reply().getReport().getIncarnation() >= incarnation)
        .isPresent();
  }

  /** Returns the connection for users' requests, which opens with the first of them. */
  RpcChannel getRelayChannel() {
    return relayChannel;
  }

  SiteResponse sendRequest(SiteRequest request, boolean bulk) {
    Optional<RelayedContact> relayed = relayedContact;
    if (relayed.isPresent() && !isDirect()) {
      return relayed.get().relay().sendRequest(identity, request, bulk);
    }
    return sendDirectRequest(request, bulk);
  }

  /** Serves another node's {@link Relay}. It never relays in turn, so no request can loop. */
  RelayResponse relayCall(RelayRequest call) {
    requireDirect();
    RelayResponse.Builder response = RelayResponse.newBuilder();
    return call.hasHeartbeat()
        ? response.setHeartbeat(sendDirectHeartbeat(call.getHeartbeat())).build()
        : response.setResponse(sendDirectRequest(call.getRequest(), call.getBulk())).build();
  }

  /** Returns whether the node answered. */
  boolean tryHeartbeat(Heartbeat heartbeat) {
    Optional<Contact> contact = tryContact(() -> sendDirectHeartbeat(heartbeat));
    if (contact.isEmpty()) {
      disconnect();
      return false;
    }
    if (!isDirect()) {
      // A request that raced with the start of the cut may have left a half-open connection.
      dropDataConnections();
    }
    directContact = contact;
    // Opening a connection takes three round trips, which no request should pay for.
    // One handshake at a time: a burst can delay the next heartbeat until it drops them all again.
    var _ = liveChannel.checkConnected() && Iterables.all(bulkChannels, RpcChannel::checkConnected);
    return true;
  }

  /** Returns whether the node answered through {@code relay}. */
  boolean tryHeartbeat(Heartbeat heartbeat, Relay relay) {
    Optional<Contact> contact = tryContact(() -> relay.sendHeartbeat(identity, heartbeat));
    relayedContact = contact.map(answered -> new RelayedContact(relay, answered));
    return contact.isPresent();
  }

  void clearRelay() {
    relayedContact = Optional.empty();
  }

  /** Drops the connections: TCP can take minutes to notice a silent cut, and to notice its end. */
  void disconnect() {
    boolean wasDirect = isDirect();
    directContact = Optional.empty();
    controlChannel.reconnect();
    if (wasDirect) {
      dropDataConnections();
    }
  }

  private Optional<Contact> tryContact(Supplier<HeartbeatReply> heartbeat) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      HeartbeatReply reply = heartbeat.get();
      site.recordReport(identity.site(), reply.getReport());
      return reply.getRefused()
          ? Optional.empty()
          : Optional.of(new Contact(reply, stopwatch.elapsed()));
    } catch (RpcException | RefusedException e) {
      logger.debug("Heartbeat to node {} of site {} failed", name(), identity.site(), e);
      return Optional.empty();
    }
  }

  private HeartbeatReply sendDirectHeartbeat(Heartbeat heartbeat) {
    boolean refused = false;
    try {
      HeartbeatReply reply =
          controlChannel.call(PeerLink.HEARTBEAT, heartbeat, config.linkTimeout());
      refused = reply.getRefused();
      return reply;
    } catch (RefusedException e) {
      refused = e.getCode() == Code.FORBIDDEN;
      throw e;
    } finally {
      refusesThisNode = refused;
    }
  }

  private SiteResponse sendDirectRequest(SiteRequest request, boolean bulk) {
    requireDirect();
    RpcChannel channel =
        bulk
            ? bulkChannels.get(Math.floorMod(nextBulkIndex.getAndIncrement(), bulkChannels.size()))
            : liveChannel;
    return channel.call(SiteTransport.SEND, request, config.progressTimeout());
  }

  private void requireDirect() {
    if (!isDirect()) {
      throw new RefusedException(
          Code.UNAVAILABLE, "node %s of %s is unreachable".formatted(name(), identity.site()));
    }
  }

  private void dropDataConnections() {
    liveChannel.reconnect();
    relayChannel.reconnect();
    bulkChannels.forEach(RpcChannel::reconnect);
  }
}
