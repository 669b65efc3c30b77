package dev.legate.federation.link;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import dev.legate.cluster.SiteRpc;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.TunnelPolicy.OwnPath;
import dev.legate.federation.link.TunnelPolicy.State;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second path to a peer, through a node of a third site, the <em>carrier</em>. It passes on the
 * bytes of TCP connections, so TLS runs from end to end, and no code above {@link PeerLink} can
 * tell the paths apart. See journal/tunnels.md.
 */
final class Tunnel {
  private static final Logger logger = LoggerFactory.getLogger(Tunnel.class);

  /** In link timeouts: how long the link's own path must work before it takes over again. */
  private static final int HOLD_TIMEOUT_COUNT = 5;

  /** In link timeouts: how long a carrier may fail before the next one is tried. */
  private static final int CARRIER_TIMEOUT_COUNT = 2;

  private final LocalSite site;
  private final SiteRpc cluster;
  private final FederationConfig config;
  private final List<NodeIdentity> targets;
  private final Supplier<List<PeerNode>> carriers;
  private final Consumer<PeerNode> heartbeatStarter;
  private final TunnelPolicy policy;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final List<TunnelListener> listeners = new ArrayList<>();

  /** Empty until the first use. */
  private volatile List<PeerNode> nodes = List.of();

  private volatile State state = State.CLOSED;
  private volatile Optional<PeerNode> carrier = Optional.empty();
  private Deadline carrierDeadline = Deadline.after(Duration.ZERO);
  private boolean closed;

  /**
   * @param carriers supplies the nodes of third sites that reach the peer, the nearest first
   * @param heartbeatStarter is called once for each node of {@link #listNodes}
   */
  Tunnel(
      LocalSite site,
      SiteRpc cluster,
      FederationConfig config,
      List<NodeIdentity> targets,
      Supplier<List<PeerNode>> carriers,
      Consumer<PeerNode> heartbeatStarter) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.targets = targets;
    this.carriers = carriers;
    this.heartbeatStarter = heartbeatStarter;
    policy =
        new TunnelPolicy(
            config.linkTimeout(),
            config.linkTimeout().multipliedBy(HOLD_TIMEOUT_COUNT),
            config.progressTimeout());
  }

  /** Returns the peer's nodes as the tunnel reaches them. */
  List<PeerNode> listNodes() {
    return nodes;
  }

  boolean isOpen() {
    return carrier.isPresent();
  }

  boolean isActive() {
    return state == State.ACTIVE;
  }

  /** Returns the site that carries the link's requests, if any does. */
  Optional<String> findActiveSite() {
    return carrier.filter(_ -> isActive()).map(PeerNode::site);
  }

  synchronized void updateState(OwnPath ownPath) {
    if (closed || config.tunnelBytesPerSecond() == 0) {
      return;
    }
    boolean answers = isOpen() && nodes.stream().anyMatch(PeerNode::isDirect);
    State next = policy.updateState(stopwatch.elapsed(), ownPath, answers);
    if (answers) {
      carrierDeadline = createCarrierDeadline();
    }
    if (next == State.ACTIVE && state != State.ACTIVE) {
      logger.warn(
          "This node reaches site {} only through site {}",
          targets.getFirst().site(),
          carrier.map(PeerNode::site).orElseThrow());
    }
    state = next;
    if (next == State.CLOSED) {
      replaceCarrier(Optional.empty());
    } else if (!answers) {
      replaceCarrier(selectCarrier());
    }
  }

  synchronized void close() {
    closed = true;
    state = State.CLOSED;
    replaceCarrier(Optional.empty());
    listeners.forEach(TunnelListener::close);
  }

  /** Keeps the carrier while it may still succeed, and otherwise tries the candidates in turn. */
  private Optional<PeerNode> selectCarrier() {
    List<PeerNode> candidates = carriers.get();
    int index = carrier.map(candidates::indexOf).orElse(-1);
    if (index >= 0 && !carrierDeadline.isExpired()) {
      return carrier;
    }
    carrierDeadline = createCarrierDeadline();
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(candidates.get((index + 1) % candidates.size()));
  }

  private Deadline createCarrierDeadline() {
    return Deadline.after(config.linkTimeout().multipliedBy(CARRIER_TIMEOUT_COUNT));
  }

  private void replaceCarrier(Optional<PeerNode> next) {
    if (next.equals(carrier)) {
      return;
    }
    carrier = next;
    nodes.forEach(PeerNode::disconnect);
    if (nodes.isEmpty()) {
      RateLimiter bulkLimiter = RateLimiter.create((double) config.tunnelBytesPerSecond());
      nodes = targets.stream().map(target -> createNode(target, bulkLimiter)).toList();
      nodes.forEach(heartbeatStarter);
    }
  }

  /** Bulk data has its own connection to the carrier, so that it delays no heartbeat or forward. */
  private PeerNode createNode(NodeIdentity target, RateLimiter bulkLimiter) {
    var live =
        new TunnelListener(target, () -> carrier.map(PeerNode::getLiveTunnelChannel), _ -> {});
    var bulk =
        new TunnelListener(
            target, () -> carrier.map(PeerNode::getBulkTunnelChannel), bulkLimiter::acquire);
    listeners.addAll(List.of(live, bulk));
    return new PeerNode(
        site,
        cluster,
        config,
        target,
        targets.size(),
        purpose -> (PeerNode.isBulk(purpose) ? bulk : live).getAddress());
  }
}
