package dev.legate.federation.link;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import dev.legate.cluster.SiteRpc;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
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
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node of another site. Heartbeats have their own connection, whose state stands for that of
 * the {@link DataChannels}. While it is down, requests go through a {@link Relay}, if one reaches
 * the node.
 *
 * <p>A short cut only <em>suspends</em> the connections, so that they keep their congestion
 * windows. Background requests wait meanwhile, and are then sent again.
 */
final class PeerNode {
  /** A heartbeat that was answered. */
  record Contact(HeartbeatReply reply, Duration roundTripTime) {}

  private record RelayedContact(Relay relay, Contact contact) {}

  /** The connections are dropped at {@code deadline}, unless the link has returned. */
  private record Suspension(Deadline deadline, CompletableFuture<Void> end) {}

  private static final Logger logger = LoggerFactory.getLogger(PeerNode.class);

  /** A suspended connection retransmits every second, and then needs a round trip. */
  private static final Duration RESUMPTION_TIMEOUT = Duration.ofMillis(1500);

  private static final int TRANSFER_CONNECTION_COUNT = 4;

  private final LocalSite site;
  private final FederationConfig config;
  private final NodeIdentity identity;
  private final RpcChannel controlChannel;
  private final RpcChannel probeChannel;
  private final RpcChannel relayChannel;
  private final List<RpcChannel> transferChannels;
  private final RpcChannel liveTunnelChannel;
  private final RpcChannel bulkTunnelChannel;
  private final DataChannels dataChannels;
  private volatile Optional<Contact> directContact = Optional.empty();
  private volatile Optional<RelayedContact> relayedContact = Optional.empty();
  private volatile boolean refusesThisNode;

  /** Present while the connections are suspended. */
  private volatile Optional<Suspension> suspension = Optional.empty();

  private volatile int suspensionCount;

  /** Tests the control connection that carried the last answer. */
  private BooleanSupplier isResumable = () -> false;

  /** A control connection that has not answered since the last suspension gets no further one. */
  private int suspensionCountAtAnswer;

  /** The last sample that no cut has prolonged. */
  private Duration roundTripTime = Duration.ZERO;

  /** Until then, the control connection may still be recovering from a cut. */
  private Deadline recoveryDeadline = Deadline.after(Duration.ZERO);

  PeerNode(
      LocalSite site,
      SiteRpc cluster,
      FederationConfig config,
      NodeIdentity identity,
      int peerNodeCount,
      Function<String, HostAndPort> addressesByPurpose) {
    Duration keepaliveInterval = DataChannels.computeKeepaliveInterval(peerNodeCount);
    Function<String, RpcChannel> channels =
        purpose -> {
          HostAndPort address = addressesByPurpose.apply(purpose);
          return cluster
              .rpcClient()
              .getChannel(
                  identity, address.getHost(), address.getPort(), purpose, keepaliveInterval);
        };
    this.site = site;
    this.config = config;
    this.identity = identity;
    this.controlChannel = channels.apply("control");
    this.probeChannel = channels.apply("probe");
    this.relayChannel = channels.apply(RpcClient.PROXY_CHANNEL_PREFIX + "api");
    this.transferChannels =
        IntStream.range(0, TRANSFER_CONNECTION_COUNT)
            .mapToObj(index -> channels.apply(RpcClient.PROXY_CHANNEL_PREFIX + "transfer-" + index))
            .toList();
    this.liveTunnelChannel = channels.apply("tunnel-live");
    this.bulkTunnelChannel = channels.apply("tunnel-bulk");
    this.dataChannels = new DataChannels(config, peerNodeCount, channels);
  }

  /** Returns whether the connection with {@code purpose} carries backlog, snapshots or files. */
  static boolean isBulk(String purpose) {
    return purpose.startsWith("bulk") || purpose.startsWith("standby");
  }

  String site() {
    return identity.site();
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

  boolean isSuspended() {
    return suspension.isPresent();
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

  /** Like {@link #getRelayChannel}, for packs and LFS objects. */
  RpcChannel getTransferChannel(long projectId) {
    return transferChannels.get(Math.floorMod(Long.hashCode(projectId), transferChannels.size()));
  }

  RpcChannel getLiveTunnelChannel() {
    return liveTunnelChannel;
  }

  RpcChannel getBulkTunnelChannel() {
    return bulkTunnelChannel;
  }

  /** Returns whether the node answers directly, and itself reaches {@code otherSite} directly. */
  boolean canCarryTunnel(String otherSite) {
    return directContact
        .filter(last -> last.reply().getDirectSitesList().contains(otherSite))
        .isPresent();
  }

  SiteResponse sendRequest(Supplier<SiteRequest> request, Traffic traffic) {
    if (traffic != Traffic.BACKGROUND) {
      return sendOnce(request.get(), traffic);
    }
    while (true) {
      suspension.ifPresent(present -> Blocking.await(present.end()));
      int earlierCount = suspensionCount;
      try {
        return sendOnce(request.get(), traffic);
      } catch (RpcException e) {
        if (suspensionCount == earlierCount) {
          throw e;
        }
      }
    }
  }

  private SiteResponse sendOnce(SiteRequest request, Traffic traffic) {
    Optional<RelayedContact> relayed = relayedContact;
    if (relayed.isPresent() && !isDirect()) {
      return relayed
          .get()
          .relay()
          .sendRequest(
              identity,
              request,
              traffic != Traffic.LIVE || request.getBody().size() > RpcChannel.MAX_SMALL_BYTES);
    }
    return sendDirectRequest(request, traffic);
  }

  /** Serves another node's {@link Relay}. It never relays in turn, so no request can loop. */
  RelayResponse relayCall(RelayRequest call) {
    requireDirect();
    RelayResponse.Builder response = RelayResponse.newBuilder();
    return call.hasHeartbeat()
        ? response.setHeartbeat(sendDirectHeartbeat(controlChannel, call.getHeartbeat())).build()
        : response
            .setResponse(
                sendDirectRequest(call.getRequest(), call.getBulk() ? Traffic.BULK : Traffic.LIVE))
            .build();
  }

  /** Returns whether the node answered. */
  boolean tryHeartbeat(Heartbeat heartbeat) {
    boolean wasSuspended = isSuspended();
    Optional<Contact> contact = tryContact(() -> sendDirectHeartbeat(controlChannel, heartbeat));
    contact.ifPresentOrElse(this::recordAnswer, () -> recordSilence(wasSuspended));
    return contact.isPresent();
  }

  List<RpcChannel> listProbeChannels() {
    return dataChannels.listProbeChannels();
  }

  /** Waits until {@code channel} answers again, and returns whether that ended the suspension. */
  boolean tryResume(RpcChannel channel, Supplier<Heartbeat> heartbeat) {
    return isSuspended()
        && channel.probeServer(config.progressTimeout())
        && isSuspended()
        && tryContact(() -> sendDirectHeartbeat(channel, heartbeat.get()))
            .map(this::resume)
            .orElse(false);
  }

  /**
   * Tries a new connection, which shows whether the link is back although the suspended ones are
   * silent, as they are after a firewall has forgotten them.
   */
  void probeLink() {
    if (probeChannel.probeServer(config.linkTimeout())) {
      expectResumption();
    }
    probeChannel.reconnect();
  }

  /** Reports that the link works, so a suspended connection must soon answer or be dropped. */
  synchronized void expectResumption() {
    Deadline end = Deadline.after(RESUMPTION_TIMEOUT);
    suspension =
        suspension.map(
            present -> new Suspension(Comparators.min(present.deadline(), end), present.end()));
  }

  synchronized void endExpiredSuspension() {
    if (suspension.filter(present -> present.deadline().isExpired()).isPresent()) {
      disconnect();
    }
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
  synchronized void disconnect() {
    boolean wasOpen = isDirect() || isSuspended();
    directContact = Optional.empty();
    endSuspension();
    controlChannel.reconnect();
    if (wasOpen) {
      dropDataConnections();
    }
  }

  private synchronized void recordAnswer(Contact contact) {
    if (!resume(contact) && !isDirect()) {
      // A request that raced with the start of the cut may have left a half-open connection.
      dropDataConnections();
    }
    if (recoveryDeadline.isExpired()) {
      roundTripTime = contact.roundTripTime();
    }
    directContact = Optional.of(new Contact(contact.reply(), roundTripTime));
    endSuspension();
    isResumable = controlChannel.watchConnection();
    suspensionCountAtAnswer = suspensionCount;
    dataChannels.openConnections(site.topology().listPeers().contains(identity.site()));
  }

  private synchronized boolean resume(Contact contact) {
    if (!isSuspended() || !isResumable.getAsBoolean()) {
      return false;
    }
    recoveryDeadline = Deadline.after(RESUMPTION_TIMEOUT.multipliedBy(2));
    directContact = Optional.of(new Contact(contact.reply(), roundTripTime));
    endSuspension();
    return true;
  }

  /** {@code wasSuspended} is the state at the start of the heartbeat that has failed. */
  private synchronized void recordSilence(boolean wasSuspended) {
    boolean isOpen = !refusesThisNode && isResumable.getAsBoolean();
    if (isOpen && wasSuspended && (isSuspended() || isDirect())) {
      // Another connection may have ended the suspension, shortly before this one would.
      if (isSuspended()) {
        dataChannels.cancelCalls();
      }
    } else if (isOpen && isDirect() && suspensionCountAtAnswer == suspensionCount) {
      suspend();
    } else {
      disconnect();
    }
  }

  private synchronized void suspend() {
    suspension =
        Optional.of(
            new Suspension(Deadline.after(config.progressTimeout()), new CompletableFuture<>()));
    directContact = Optional.empty();
    suspensionCount = suspensionCountAtAnswer + 1;
    dataChannels.replaceBusyPool();
    dataChannels.cancelCalls();
    dataChannels.openStandbyLater();
    dropStreams();
  }

  private synchronized void endSuspension() {
    Optional<Suspension> ended = suspension;
    suspension = Optional.empty();
    ended.ifPresent(present -> present.end().complete(null));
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

  private HeartbeatReply sendDirectHeartbeat(RpcChannel channel, Heartbeat heartbeat) {
    boolean refused = false;
    try {
      HeartbeatReply reply = channel.call(PeerLink.HEARTBEAT, heartbeat, config.linkTimeout());
      refused = reply.getRefused();
      return reply;
    } catch (RefusedException e) {
      refused = e.getCode() == Code.FORBIDDEN;
      throw e;
    } finally {
      refusesThisNode = refused;
    }
  }

  private SiteResponse sendDirectRequest(SiteRequest request, Traffic traffic) {
    requireDirect();
    return dataChannels.sendRequest(request, traffic);
  }

  private void requireDirect() {
    if (!isDirect()) {
      throw new RefusedException(
          Code.UNAVAILABLE, "node %s of %s is unreachable".formatted(name(), identity.site()));
    }
  }

  private void dropDataConnections() {
    dataChannels.reconnect();
    dropStreams();
  }

  /** Unlike a call, a stream is not sent again after a suspension. */
  private void dropStreams() {
    List.of(relayChannel, liveTunnelChannel, bulkTunnelChannel).forEach(RpcChannel::reconnect);
    transferChannels.forEach(RpcChannel::reconnect);
  }
}
