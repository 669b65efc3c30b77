package dev.legate.federation.link;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.PeerState;
import dev.legate.federation.link.PeerNode.Contact;
import dev.legate.federation.link.TunnelPolicy.OwnPath;
import dev.legate.federation.proto.Heartbeat;
import dev.legate.federation.proto.HeartbeatReply;
import dev.legate.federation.proto.SiteAddresses;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's link to one other site, which is up while any node of that site answers. */
public final class PeerLink {
  static final RpcMethod<Heartbeat, HeartbeatReply> HEARTBEAT =
      RpcMethod.unary(
              "Federation/Heartbeat",
              Heartbeat.getDefaultInstance(),
              HeartbeatReply.getDefaultInstance())
          .allowOtherSites();

  private static final Logger logger = LoggerFactory.getLogger(PeerLink.class);
  private static final int MAX_CACHED_ROUTE_COUNT = 50_000;
  private static final Set<SiteReport.State> RESTORED_STATES =
      Set.of(SiteReport.State.DETACHED, SiteReport.State.REJOINING, SiteReport.State.PROMOTING);

  /** Every node calls every node of the peer, so a large peer's nodes are called less often. */
  private static final int NODES_PER_HEARTBEAT_INTERVAL = 6;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Clock clock;
  private final String peer;
  private final Map<String, String> addresses;
  private final List<PeerNode> nodes;
  private final Tunnel tunnel;
  private final Duration heartbeatInterval;
  private final FlowControl flowControl;
  private final Cache<Long, String> holdersByProject =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_ROUTE_COUNT).build();

  private final Set<String> removedNodes = ConcurrentHashMap.newKeySet();
  private final CountDownLatch firstContact = new CountDownLatch(1);
  private final Deadline firstContactDeadline;
  private Instant lastContactTime;
  private volatile Deadline settlingDeadline;
  private volatile PeerState state;

  /** Expires before the link times out, so that a relay is ready by then. */
  private volatile Deadline directReplyDeadline;

  /** Empty until a ready node of the peer has answered. */
  private volatile Set<String> memberNodes = Set.of();

  private volatile Heartbeat heartbeatTemplate = Heartbeat.getDefaultInstance();
  private volatile boolean relayed;
  private volatile boolean closed;

  PeerLink(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      String peer,
      Map<String, String> addresses,
      Supplier<List<PeerNode>> tunnelCarriers,
      FlowControl flowControl) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.clock = clock;
    this.peer = peer;
    this.addresses = addresses;
    this.heartbeatInterval = computeHeartbeatInterval(config, addresses.size());
    this.nodes =
        addresses.entrySet().stream()
            .map(address ->
                new PeerNode(
                    site,
                    cluster,
                    config,
                    new NodeIdentity(peer, address.getKey()),
                    addresses.size(),
                    _ -> HostAndPort.fromString(address.getValue())))
            .toList();
    this.tunnel =
        new Tunnel(
            site,
            cluster,
            config,
            addresses.keySet().stream().map(name -> new NodeIdentity(peer, name)).toList(),
            tunnelCarriers,
            node ->
                scheduler.start(
                    "tunneled heartbeats to " + node.name(), () -> sendTunneledHeartbeats(node)));
    this.flowControl = flowControl;
    this.firstContactDeadline = Deadline.after(config.linkTimeout());
    this.settlingDeadline = firstContactDeadline;
    this.directReplyDeadline = createDirectReplyDeadline();
    this.lastContactTime = clock.instant();
    this.state = new PeerState(peer, false, lastContactTime, Duration.ZERO);
  }

  public String peer() {
    return peer;
  }

  public FlowControl flowControl() {
    return flowControl;
  }

  public PeerState getState() {
    return state;
  }

  public boolean isConnected() {
    return state.connected();
  }

  /** Returns whether the background requests in flight can still complete, although in a cut. */
  public boolean isSuspended() {
    return streamAllNodes().anyMatch(PeerNode::isSuspended);
  }

  /** Like {@link #isConnected}, but a node that has just started first waits for a heartbeat. */
  public boolean awaitConnected() {
    try {
      return firstContact.await(firstContactDeadline.getRemaining().toNanos(), TimeUnit.NANOSECONDS)
          && isConnected();
    } catch (InterruptedException e) {
      throw Blocking.propagateInterrupt(e);
    }
  }

  /**
   * Returns whether every node of the peer has had time to answer since the link came up. A backlog
   * that started earlier would all go to the first node, and miss its partial files on the others.
   */
  public boolean isSettled() {
    return isConnected()
        && (settlingDeadline.isExpired() || listActiveNodes().stream().allMatch(PeerNode::isReady));
  }

  /** Adopts the start of a cut that began before this node did. */
  public synchronized void backdateDisconnection(Instant since) {
    if (firstContact.getCount() > 0) {
      state = new PeerState(peer, false, since, Duration.ZERO);
    }
  }

  Map<String, String> addresses() {
    return addresses;
  }

  void announceMembership(SiteAddresses ownAddresses) {
    heartbeatTemplate = Heartbeat.newBuilder().setMembership(ownAddresses).build();
  }

  boolean isRelayed() {
    return relayed;
  }

  /** Returns the third site through which this node sends the peer's requests, if any. */
  public Optional<String> findTunnelSite() {
    return tunnel.findActiveSite();
  }

  boolean isDirect() {
    return nodes.stream().anyMatch(PeerNode::isDirect);
  }

  Stream<PeerNode> streamCarriers(String otherSite) {
    return nodes.stream().filter(node -> node.canCarryTunnel(otherSite));
  }

  Optional<PeerNode> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  boolean reportsNonMember(NodeIdentity node) {
    return node.site().equals(peer)
        && (removedNodes.contains(node.node())
            || (!memberNodes.isEmpty() && !memberNodes.contains(node.node())));
  }

  boolean refusesThisNode() {
    return nodes.stream().anyMatch(PeerNode::refusesThisNode);
  }

  /** Returns the same node for a project for as long as it is ready, so that transfers resume. */
  Optional<PeerNode> selectNode(long projectId) {
    String holder = holdersByProject.getIfPresent(projectId);
    int incarnation = site.topology().getIncarnation(peer);
    return listActiveNodes().stream()
        .filter(node -> node.isReachable() && !removedNodes.contains(node.name()))
        .max(
            Comparator.comparing((PeerNode node) -> node.hasIncarnation(incarnation))
                .thenComparing(PeerNode::isReady)
                .thenComparing(PeerNode::isDirect)
                .thenComparing(node -> node.name().equals(holder))
                .thenComparingInt(node ->
                    Hashing.murmur3_32_fixed(node.name().hashCode()).hashLong(projectId).asInt()));
  }

  /** Returns a direct connection for passing a user's request to the peer. */
  public Optional<RpcChannel> findRelayChannel(long projectId, boolean isTransfer) {
    return selectNode(projectId)
        .filter(PeerNode::isDirect)
        .map(node -> isTransfer ? node.getTransferChannel(projectId) : node.getRelayChannel());
  }

  /** Returns the node that the peer has named for the project's requests. */
  public Optional<String> findPreferredNode(long projectId) {
    return Optional.ofNullable(holdersByProject.getIfPresent(projectId));
  }

  public void setPreferredNode(long projectId, String nodeName) {
    holdersByProject.put(projectId, nodeName);
  }

  void start() {
    if (nodes.isEmpty()) {
      logger.warn("Site {} is unreachable: federation.addresses.{} is not set", peer, peer);
    }
    for (PeerNode node : nodes) {
      scheduler.start("heartbeats to " + node.name(), () -> sendHeartbeats(node));
      scheduler.start("relayed heartbeats to " + node.name(), () -> sendRelayedHeartbeats(node));
    }
  }

  void close() {
    closed = true;
    nodes.forEach(PeerNode::disconnect);
    nodes.forEach(PeerNode::clearRelay);
    tunnel.close();
    updateState();
  }

  private void sendHeartbeats(PeerNode node) {
    repeatHeartbeat(() -> {
      boolean wasSuspended = node.isSuspended();
      boolean answered = node.tryHeartbeat(createHeartbeat());
      if (answered) {
        directReplyDeadline = createDirectReplyDeadline();
      } else if (node.isSuspended()) {
        scheduler.start("probe the link to " + node.name(), node::probeLink);
        if (!wasSuspended) {
          scheduler.start("probe the connections to " + node.name(), () -> startProbes(node));
        }
      }
      return answered;
    });
  }

  /**
   * A suspended connection retransmits once a second. Probes that start at different times on idle
   * ones therefore notice the link's return within a fraction of that.
   */
  private void startProbes(PeerNode node) {
    List<RpcChannel> channels = node.listProbeChannels();
    for (RpcChannel channel : channels) {
      scheduler.start(
          "probe a connection to " + node.name(),
          () -> {
            if (node.tryResume(channel, this::createHeartbeat)) {
              directReplyDeadline = createDirectReplyDeadline();
              recordContact();
              updateState();
            }
          });
      Blocking.sleep(Duration.ofSeconds(1).dividedBy(channels.size()));
    }
  }

  /** Tries the other nodes of this site in turn, while no node of the peer answers directly. */
  private void sendRelayedHeartbeats(PeerNode node) {
    // Each node of the peer starts with another relay, so that one dead relay costs no timeout.
    AtomicInteger relayIndex = new AtomicInteger(nodes.indexOf(node));
    repeatHeartbeat(() -> {
      List<String> candidates = directReplyDeadline.isExpired() ? listOtherLocalNodes() : List.of();
      if (candidates.isEmpty()) {
        node.clearRelay();
        return false;
      }
      Relay relay =
          new Relay(
              cluster, config, candidates.get(Math.floorMod(relayIndex.get(), candidates.size())));
      boolean answered = node.tryHeartbeat(createHeartbeat(), relay);
      if (!answered) {
        relayIndex.incrementAndGet();
      }
      return answered;
    });
  }

  private void sendTunneledHeartbeats(PeerNode node) {
    repeatHeartbeat(() -> tunnel.isOpen() && node.tryHeartbeat(createHeartbeat()));
  }

  private void repeatHeartbeat(BooleanSupplier tryHeartbeat) {
    while (!closed && scheduler.isRunning()) {
      Deadline nextHeartbeat = Deadline.after(heartbeatInterval);
      if (tryHeartbeat.getAsBoolean()) {
        recordContact();
        streamAllNodes().forEach(PeerNode::expectResumption);
      }
      streamAllNodes().forEach(PeerNode::endExpiredSuspension);
      updateState();
      Blocking.sleep(nextHeartbeat.getRemaining());
    }
  }

  private List<String> listOtherLocalNodes() {
    return cluster.listNodes().stream()
        .map(NodeAddress::name)
        .filter(name -> !name.equals(cluster.nodeName()))
        .toList();
  }

  private Heartbeat createHeartbeat() {
    return heartbeatTemplate.toBuilder()
        .setNode(cluster.nodeName())
        .setReport(site.getReport(peer))
        .setSendingBulk(flowControl.needsWindowShare())
        .build();
  }

  private static Duration computeHeartbeatInterval(FederationConfig config, int peerNodeCount) {
    Duration scaled =
        config.heartbeatInterval().multipliedBy(peerNodeCount / NODES_PER_HEARTBEAT_INTERVAL);
    Duration limit = config.linkTimeout().multipliedBy(2).dividedBy(3);
    return Comparators.max(config.heartbeatInterval(), Comparators.min(scaled, limit));
  }

  /** Returns whether all nodes of the peer that answer say that they do not reach {@code site}. */
  boolean reportsDisconnection(String site) {
    return streamContacts()
        .allMatch(last -> last.reply().getDisconnectedSitesList().contains(site));
  }

  /** Returns whether the peer answers, and all of its answers say that {@code site} is detached. */
  boolean reportsDetachment(String site) {
    List<Contact> contacts = streamContacts().toList();
    return !contacts.isEmpty()
        && contacts.stream()
            .map(Contact::reply)
            .allMatch(reply ->
                site.equals(peer)
                    ? reply.getReport().getState() == SiteReport.State.DETACHED
                    : reply.getDetachedSitesList().contains(site));
  }

  private Deadline createDirectReplyDeadline() {
    return Deadline.after(heartbeatInterval.plus(config.linkTimeout()).dividedBy(2));
  }

  private synchronized void recordContact() {
    lastContactTime = clock.instant();
    // A restore can give the name of a removed node to a new one.
    if (streamContacts()
        .map(Contact::reply)
        .anyMatch(
            reply -> reply.getReady() && RESTORED_STATES.contains(reply.getReport().getState()))) {
      removedNodes.removeIf(name ->
          streamContacts().noneMatch(last -> last.reply().getRemovedNodesList().contains(name)));
    }
    streamContacts().forEach(last -> removedNodes.addAll(last.reply().getRemovedNodesList()));
    Set<String> reportedMembers =
        streamContacts()
            .map(Contact::reply)
            .filter(HeartbeatReply::getReady)
            .flatMap(reply -> reply.getMemberNodesList().stream())
            .collect(Collectors.toSet());
    if (!reportedMembers.isEmpty()) {
      memberNodes = reportedMembers;
    }
    streamContacts()
        .mapToLong(last -> last.reply().getWindowBytes())
        .filter(byteCount -> byteCount > 0)
        .min()
        .ifPresent(flowControl::limitWindows);
    findRoundTripTime().ifPresent(flowControl::recordRoundTripTime);
  }

  private synchronized void updateState() {
    tunnel.updateState(getOwnPath());
    Optional<Duration> roundTripTime = findRoundTripTime();
    boolean connected = roundTripTime.isPresent() && !closed;
    Instant since = state.since();
    if (connected != state.connected()) {
      since = lastContactTime;
      settlingDeadline = Deadline.after(config.linkTimeout());
      logger.info("The link to site {} is {}", peer, connected ? "up" : "down");
    }
    state = new PeerState(peer, connected, since, roundTripTime.orElse(Duration.ZERO));
    boolean wasRelayed = relayed;
    relayed = connected && listActiveNodes().stream().noneMatch(PeerNode::isDirect);
    if (relayed && !wasRelayed) {
      logger.warn("This node reaches site {} only through other nodes of its own site", peer);
    }
    if (connected) {
      firstContact.countDown();
    }
  }

  /** The fastest node's, because a slow node says nothing about the link. */
  private Optional<Duration> findRoundTripTime() {
    return streamContacts().map(Contact::roundTripTime).min(Comparator.naturalOrder());
  }

  private Stream<Contact> streamContacts() {
    return listActiveNodes().stream().flatMap(node -> node.findContact().stream());
  }

  private OwnPath getOwnPath() {
    boolean reachable = nodes.stream().anyMatch(PeerNode::isReachable);
    // This also gives the first heartbeats of a new link time.
    if (!directReplyDeadline.isExpired() || (reachable && !isDirect())) {
      return OwnPath.UP;
    }
    return reachable ? OwnPath.LATE : OwnPath.DOWN;
  }

  private List<PeerNode> listActiveNodes() {
    return tunnel.isActive() ? tunnel.listNodes() : nodes;
  }

  private Stream<PeerNode> streamAllNodes() {
    return Stream.concat(nodes.stream(), tunnel.listNodes().stream());
  }
}
