package dev.legate.federation.link;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.cluster.rpc.Sockets;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.PeerState;
import dev.legate.federation.proto.Heartbeat;
import dev.legate.federation.proto.HeartbeatReply;
import dev.legate.federation.proto.RelayRequest;
import dev.legate.federation.proto.RelayResponse;
import dev.legate.federation.proto.SiteAddresses;
import dev.legate.federation.proto.TunnelPart;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Clock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one {@link PeerLink} for each peer in the topology, and answers heartbeats. Links to the
 * other sites carry only heartbeats, and the requests of a rejoin or a promotion.
 */
public final class Links {
  /** Followed by a site's name: the addresses that an administrator gave when adding it. */
  public static final String ADDRESSES_PREFIX = "federation/addresses/";

  private static final Logger logger = LoggerFactory.getLogger(Links.class);
  private static final Duration SEAL_CHECK_INTERVAL = Duration.ofMillis(100);

  /** The heap holds each byte at most once. The default heap allows 700 ms of 1 Gbit/s. */
  private final ByteBudget sendBudget = new ByteBudget(Runtime.getRuntime().maxMemory() / 12);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Clock clock;
  private final WindowIssuer windows = new WindowIssuer();
  private final MeterRegistry meters;
  private final Map<String, PeerLink> linksByPeer = new ConcurrentHashMap<>();
  private final Map<String, SiteAddresses> addressesByUnknownReplica = new ConcurrentHashMap<>();
  private final Cache<String, Boolean> requestedSites =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();
  private final Set<String> meteredPeers = ConcurrentHashMap.newKeySet();

  public Links(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.clock = clock;

    this.meters = meters;
    cluster
        .rpcServer()
        .register(PeerLink.HEARTBEAT, this::answerHeartbeat, this::answerReplacedNode);
    cluster.rpcServer().registerStream(TunnelPipe.METHOD, this::carryTunnel);
    cluster.rpcServer().register(Relay.METHOD, (_, call) -> relayCall(call));
    cluster
        .rpcServer()
        .refuseNonMembers(caller ->
            linksByPeer.values().stream().anyMatch(link -> link.reportsNonMember(caller)));
  }

  public void start() {
    if (!config.addresses().isEmpty()) {
      Sockets.checkHost();
    }
    // The configured links open before the catalog is readable, which takes an election.
    for (String peer : site.topology().listPeers()) {
      Map<String, String> addresses = config.addresses().get(peer);
      if (addresses != null) {
        openLink(peer, addresses);
        meteredPeers.add(peer);
        addGauges(peer);
      }
    }
    Duration interval = config.heartbeatInterval();
    scheduler.repeat("follow-topology", interval, this::followTopology);
    scheduler.start("ask the other sites for a seal", this::checkSeal);
  }

  /** Returns the links in the order in which their sites joined. */
  public List<PeerLink> list() {
    return site.topology().listPeers().stream().flatMap(peer -> findTo(peer).stream()).toList();
  }

  /** Returns the link through which this site reaches {@code destination}. */
  public Optional<PeerLink> findTo(String destination) {
    return Optional.ofNullable(linksByPeer.get(site.topology().getNextHop(destination)));
  }

  /** Returns the link to {@code otherSite} itself, if this node keeps one. */
  public Optional<PeerLink> findDirect(String otherSite) {
    return Optional.ofNullable(linksByPeer.get(otherSite));
  }

  /** Opens a link to {@code otherSite} if necessary, and refuses unless it connects. */
  PeerLink requireDirect(String otherSite) {
    requestedSites.put(otherSite, true);
    if (!linksByPeer.containsKey(otherSite)) {
      updateLinks(cluster.catalog());
    }
    return findDirect(otherSite)
        .filter(PeerLink::awaitConnected)
        .orElseThrow(() ->
            new RefusedException(
                Code.UNAVAILABLE,
                getAddresses(cluster.catalog(), otherSite).isEmpty()
                    ? "%s has no address of %s; set federation.addresses.%s"
                        .formatted(site.name(), otherSite, otherSite)
                    : "%s cannot reach %s".formatted(site.name(), otherSite)));
  }

  /** Returns the replicas that have called this site, and that joined after its backup. */
  public Set<String> listUnknownReplicas() {
    return Sets.filter(addressesByUnknownReplica.keySet(), this::isUnknownReplica).stream()
        .collect(ImmutableSet.toImmutableSet());
  }

  /**
   * Returns the mutation that keeps the addresses of {@code peer} while the catalog is replaced.
   */
  public LocalMutation.Builder planAddressCopy(String peer) {
    return LocalEntries.putMessage(
        ADDRESSES_PREFIX + peer,
        SiteAddresses.newBuilder()
            .putAllAddressesByNode(getAddresses(cluster.catalog(), peer))
            .build());
  }

  private PeerState getNextHopState(String destination) {
    return findTo(destination)
        .map(PeerLink::getState)
        .orElseGet(() -> new PeerState(destination, false, clock.instant(), Duration.ZERO));
  }

  /** The path to another replica also includes the primary's link to it. */
  public PeerState getState(String destination) {
    PeerState state = getNextHopState(destination);
    boolean cutBeyondPeer =
        state.connected()
            && !state.site().equals(destination)
            && findTo(destination)
                .filter(link -> link.reportsDisconnection(destination))
                .isPresent();
    return cutBeyondPeer
        ? new PeerState(destination, false, clock.instant(), Duration.ZERO)
        : state;
  }

  /** The primary's heartbeat replies have the answer for another replica. */
  public boolean isDetached(String destination) {
    return findTo(destination).filter(link -> link.reportsDetachment(destination)).isPresent();
  }

  /** Returns the link towards {@code destination}, or refuses with SITE_DISCONNECTED. */
  @CanIgnoreReturnValue
  public PeerLink requireConnected(String destination) {
    return findTo(destination)
        .filter(PeerLink::awaitConnected)
        .orElseThrow(() -> refuseDisconnected(destination, ""));
  }

  public boolean isReachable(String otherSite) {
    return otherSite.equals(site.name()) || getNextHopState(otherSite).connected();
  }

  /** Returns the refusal of a write to {@code subject}, which may be empty, during a cut. */
  public RefusedException refuseDisconnected(String owner, String subject) {
    PeerState link = getState(owner);
    String ownership = subject.isEmpty() ? "" : "%s is owned by %s, and ".formatted(subject, owner);
    String cause =
        findTo(owner).filter(PeerLink::refusesThisNode).isPresent()
            ? ", because %s refuses node %s as removed or never added; if a restore has reused that name, restart each node of %s"
                .formatted(link.site(), cluster.nodeName(), link.site())
            : "";
    return new RefusedException(
        Refusal.newBuilder()
            .setCode(Code.SITE_DISCONNECTED)
            .setMessage(
                "%s%s has been disconnected from %s since %s%s"
                    .formatted(ownership, site.name(), link.site(), link.formatSince(), cause))
            .setOwner(owner)
            .setSubject(subject)
            .build());
  }

  /** Opens links to sites that joined, and closes those to sites that were retired. */
  public void followTopology() {
    site.loadReport();
    updateLinks(cluster.catalog());
    site.detachIfSealed();
  }

  /** A former primary that restarts would otherwise take writes until its first heartbeat. */
  private void checkSeal() {
    while (!site.isSealCheckComplete() && scheduler.isRunning()) {
      try {
        followTopology();
        List.copyOf(linksByPeer.values()).forEach(PeerLink::awaitConnected);
        followTopology();
        site.completeSealCheck();
      } catch (RuntimeException e) {
        logger.debug("The check for a seal failed, and is repeated", e);
        Blocking.sleep(SEAL_CHECK_INTERVAL);
      }
    }
  }

  /** Returns the key of the primary's setting that lets {@code replica} know its addresses. */
  public static String formatAddressesSetting(String replica) {
    return "site_addresses/%d/%s/nodes".formatted(CATALOG_ID, replica);
  }

  private boolean isUnknownReplica(String name) {
    return site.topology().isPrimary() && site.topology().findMember(name).isEmpty();
  }

  public static SiteAddresses readAddressesSetting(ProjectView catalog, String replica) {
    return new SiteSettings(catalog)
        .listAtAllSites(formatAddressesSetting(replica)).stream()
            .findFirst()
            .map(value -> Messages.parse(SiteAddresses.parser(), value))
            .orElse(SiteAddresses.getDefaultInstance());
  }

  private synchronized void updateLinks(ProjectView catalog) {
    Topology topology = site.loadTopology();
    Set<String> peers = new LinkedHashSet<>(topology.listPeers());
    // A site learns of its seal from any other, and a promotion needs every survivor.
    Stream.concat(topology.listActiveSites().stream(), requestedSites.asMap().keySet().stream())
        .filter(name -> !name.equals(site.name()) && !getAddresses(catalog, name).isEmpty())
        .forEach(peers::add);
    for (PeerLink link : List.copyOf(linksByPeer.values())) {
      if (!peers.contains(link.peer())
          || !link.addresses().equals(getAddresses(catalog, link.peer()))) {
        linksByPeer.remove(link.peer());
        link.close();
      }
    }
    for (String peer : peers) {
      if (!linksByPeer.containsKey(peer)) {
        openLink(peer, getAddresses(catalog, peer));
      }
    }
    topology.listPeers().stream().filter(meteredPeers::add).forEach(this::addGauges);
    if (catalog.exists() && !catalog.isPrimary()) {
      list().forEach(link -> link.announceMembership(readAddressesSetting(catalog, site.name())));
    }
  }

  private Map<String, String> getAddresses(ProjectView catalog, String peer) {
    SiteAddresses added =
        Messages.readLocal(catalog, ADDRESSES_PREFIX + peer, SiteAddresses.parser());
    SiteAddresses stored =
        added.getAddressesByNodeCount() > 0 ? added : readAddressesSetting(catalog, peer);
    if (stored.getAddressesByNodeCount() == 0) {
      stored = addressesByUnknownReplica.getOrDefault(peer, stored);
    }
    return config.addresses().getOrDefault(peer, stored.getAddressesByNodeMap());
  }

  private void openLink(String peer, Map<String, String> addresses) {
    PeerLink link =
        new PeerLink(
            site,
            cluster,
            config,
            scheduler,
            clock,
            peer,
            addresses,
            () -> listTunnelCarriers(peer),
            new FlowControl(sendBudget));
    linksByPeer.put(peer, link);
    link.start();
  }

  private void addGauges(String peer) {
    addGauge("legate.link.connected", peer, current -> current.isConnected() ? 1 : 0);
    addGauge("legate.link.tunneled", peer, current -> current.findTunnelSite().isPresent() ? 1 : 0);
    addGauge("legate.link.relayed", peer, current -> current.isRelayed() ? 1 : 0);
    addGauge(
        "legate.link.round.trip.seconds",
        peer,
        current -> current.getState().roundTripTime().toNanos() / 1e9);
  }

  private void addGauge(String name, String peer, ToDoubleFunction<PeerLink> value) {
    Gauge.builder(
            name,
            () ->
                findDirect(peer)
                    .filter(_ -> site.topology().listPeers().contains(peer))
                    .map(value::applyAsDouble)
                    .orElse(Double.NaN))
        .tag("peer", peer)
        .register(meters);
  }

  /** Only a link that carries records gets a tunnel. */
  private List<PeerNode> listTunnelCarriers(String peer) {
    if (!site.topology().listPeers().contains(peer)) {
      return List.of();
    }
    // A copy, because the round-trip times change during the sort.
    Map<PeerLink, Duration> roundTripTimes =
        Maps.toMap(linksByPeer.values(), link -> link.getState().roundTripTime());
    return roundTripTimes.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .flatMap(link -> link.getKey().streamCarriers(peer))
        .toList();
  }

  /** Connects only to a node whose address this node has for its own link. */
  private void carryTunnel(NodeIdentity caller, RpcStream<TunnelPart, TunnelPart> stream) {
    TunnelPart head = stream.receive(config.linkTimeout());
    if (head == null) {
      return;
    }
    HostAndPort address =
        findDirect(head.getSite())
            .filter(_ -> config.tunnelBytesPerSecond() > 0 && findDirect(caller.site()).isPresent())
            .map(link -> link.addresses().get(head.getNode()))
            .map(HostAndPort::fromString)
            .orElseThrow(() ->
                new RefusedException(
                    Code.UNAVAILABLE,
                    "%s carries no tunnel from %s to node %s of %s"
                        .formatted(site.name(), caller.site(), head.getNode(), head.getSite())));
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()),
          (int) config.linkTimeout().toMillis());
      new TunnelPipe(new NodeIdentity(head.getSite(), head.getNode()), socket, stream)
          .copyBytes(_ -> {});
    } catch (IOException e) {
      logger.debug("A tunnel from {} did not reach {}", caller, address, e);
    }
  }

  private RelayResponse relayCall(RelayRequest call) {
    return findDirect(call.getPeer())
        .flatMap(link -> link.findNode(call.getNode()))
        .orElseThrow(() ->
            new RefusedException(
                Code.UNAVAILABLE,
                "%s has no address for node %s of %s"
                    .formatted(cluster.nodeName(), call.getNode(), call.getPeer())))
        .relayCall(call);
  }

  /** A restore that omits a node also ends its membership, but the node must learn of it. */
  private Optional<HeartbeatReply> answerReplacedNode(NodeIdentity caller, Heartbeat heartbeat) {
    return heartbeat.getReport().getIncarnation() < site.topology().getIncarnation(caller.site())
        ? Optional.of(
            HeartbeatReply.newBuilder()
                .setRefused(true)
                .setReport(site.getReport(caller.site()))
                .build())
        : Optional.empty();
  }

  private HeartbeatReply answerHeartbeat(NodeIdentity caller, Heartbeat heartbeat) {
    if (heartbeat.hasMembership() && isUnknownReplica(caller.site())) {
      addressesByUnknownReplica.put(caller.site(), heartbeat.getMembership());
    }
    NodeIdentity sender =
        heartbeat.getNode().isEmpty()
            ? caller
            : new NodeIdentity(caller.site(), heartbeat.getNode());
    if (heartbeat.getReport().getIncarnation() >= site.topology().getIncarnation(caller.site())) {
      site.recordReport(caller.site(), heartbeat.getReport());
    }
    // A sealed site that has returned gets a link, so that its state is known before its rejoin.
    if (site.topology().listRetiredSites().contains(caller.site())) {
      requestedSites.put(caller.site(), true);
    }
    HeartbeatReply.Builder reply =
        HeartbeatReply.newBuilder()
            .setReport(site.getReport(caller.site()))
            .setReady(cluster.isReady() && scheduler.isRunning())
            .addAllDisconnectedSites(
                list().stream()
                    .map(PeerLink::getState)
                    .filter(state -> !state.connected())
                    .map(PeerState::site)
                    .toList())
            .addAllDetachedSites(
                list().stream()
                    .filter(link -> link.reportsDetachment(link.peer()))
                    .map(PeerLink::peer)
                    .toList())
            .addAllRemovedNodes(cluster.listRemovedNodes())
            .addAllMemberNodes(Lists.transform(cluster.listNodes(), NodeAddress::name));
    if (config.tunnelBytesPerSecond() > 0) {
      linksByPeer.values().stream()
          .filter(PeerLink::isDirect)
          .forEach(link -> reply.addDirectSites(link.peer()));
    }
    // Other replicas send no records, so they take no share of the window.
    if (site.topology().getNextHop(caller.site()).equals(caller.site())) {
      reply.setWindowBytes(windows.issueWindow(sender, heartbeat.getSendingBulk()));
    }
    return reply.build();
  }
}
