package dev.legate.federation.monitor;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Iterables;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.PeerState;
import dev.legate.federation.SiteRole;
import dev.legate.federation.SiteStatus;
import dev.legate.federation.SiteSummary;
import dev.legate.federation.admin.ShardQueries;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.proto.LinkReport;
import dev.legate.federation.proto.LinkState;
import dev.legate.federation.proto.NodeReport;
import dev.legate.federation.proto.OutboxTotals;
import dev.legate.federation.proto.ReportRequest;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.federation.stream.StreamScheduler;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Combines the reports of all nodes into one view of the site's links and outboxes. */
public final class SiteMonitor {
  private static final RpcMethod<ReportRequest, NodeReport> REPORT =
      RpcMethod.unary(
          "Federation/Report", ReportRequest.getDefaultInstance(), NodeReport.getDefaultInstance());

  private static final String LINK_PREFIX = "federation/link/";
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Every node calls every other, so the nodes of a large site do it less often. */
  private static final int NODES_PER_POLL_INTERVAL = 6;

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(5);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Links links;
  private final MeterRegistry meters;
  private final NodeReporter reporter;
  private final ShardQueries<ReportRequest, NodeReport> queries;
  private final Set<String> meteredPeers = new HashSet<>();
  private volatile List<NodeReport> lastReports = List.of();
  private long roundCount;

  public SiteMonitor(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      Links links,
      StreamScheduler streams,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.links = links;
    this.meters = meters;
    this.reporter = new NodeReporter(site, cluster, clock, links, streams, meters);
    this.queries = new ShardQueries<>(site, cluster, REPORT, SHARD_TIMEOUT, reporter::createReport);
    Gauge.builder(
            "legate.site.detached",
            () -> site.getRole().state() == SiteReport.State.DETACHED ? 1 : 0)
        .register(meters);
    Gauge.builder("legate.site.conflicts", () -> site.getRole().conflictingSites().size())
        .description("Sites that this site has sealed, and that have sealed it in turn")
        .register(meters);
  }

  public void start() {
    scheduler.repeat("monitor-site", POLL_INTERVAL, this::pollNodes);
  }

  /** Counts every record that was acknowledged to a client before the call. */
  public SiteStatus getStatus() {
    List<NodeReport> shardReports =
        cluster.queryAllShards(() ->
            queries.queryShards(
                cluster.listShards(),
                shardIds -> ReportRequest.newBuilder().addAllShardIds(shardIds).build()));
    List<NodeReport> nodeReports = queryNodes();
    Map<Long, String> faults = new TreeMap<>();
    Iterables.concat(nodeReports, shardReports)
        .forEach(report -> faults.putAll(report.getStreamFaultsMap()));
    Map<String, Long> refusals = new TreeMap<>();
    for (NodeReport report : nodeReports) {
      report.getCutRefusalsMap().forEach((kind, count) -> refusals.merge(kind, count, Long::sum));
    }
    Topology topology = site.loadTopology();
    SiteRole role = site.getRole();
    return new SiteStatus(
        site.name(),
        role.primary().equals(site.name()),
        role,
        topology.listPeers().stream()
            .map(peer -> describePeer(peer, nodeReports, shardReports))
            .toList(),
        faults.entrySet().stream()
            .map(fault -> new SiteStatus.StoppedStream(fault.getKey(), fault.getValue()))
            .toList(),
        refusals);
  }

  public SiteSummary summarizeSite(SiteState member) {
    String name = member.getName();
    int incarnation = Math.max(member.getIncarnation(), member.getJoiningIncarnation());
    String primary =
        site.findCurrentReport()
            .map(current -> current.getTerm().getSite())
            .orElse(site.topology().getPrimary());
    String sealedRole = member.getJoiningIncarnation() > 0 ? "rejoining" : "retired";
    String replicaRole = member.getRetired() ? sealedRole : "replica";
    Optional<SiteReport> report =
        name.equals(site.name())
            ? Optional.of(site.getReport(name))
            : links
                .findDirect(name)
                .filter(PeerLink::isConnected)
                .flatMap(_ -> site.findReport(name));
    return new SiteSummary(
        name,
        name.equals(primary) ? "primary" : replicaRole,
        incarnation,
        report,
        site.catalog().subscriptions().listRules(name));
  }

  /** Returns, by project ID, why streams of this site to {@code peer} are stalled. */
  public Map<Long, String> listStalls(String peer) {
    return collectStalls(queryNodes(), peer);
  }

  /**
   * Refuses with OVERLOADED while the outbox for a peer that stores the project is above its limit.
   */
  public void requireOutboxSpace(long projectId) {
    long limitBytes = config.outboxLimitBytes();
    for (String peer : site.topology().listPeers()) {
      long pendingBytes =
          streamLinks(lastReports, peer).mapToLong(LinkReport::getPendingBytes).sum();
      if (pendingBytes >= limitBytes
          && site.getSubscriptionMode(peer, projectId) != SubscriptionMode.UNSUBSCRIBED) {
        throw new RefusedException(
            Code.OVERLOADED,
            "%s holds %d MiB that %s has not received, and its limit is %d MiB; try again after the backlog has drained"
                .formatted(site.name(), pendingBytes >> 20, peer, limitBytes >> 20));
      }
    }
  }

  private void pollNodes() {
    reporter.measureLedShards();
    int roundsPerPoll = Math.ceilDiv(cluster.listNodes().size(), NODES_PER_POLL_INTERVAL);
    if (links.list().isEmpty() || roundCount++ % roundsPerPoll != 0) {
      return;
    }
    lastReports = queryNodes();
    for (PeerLink link : links.list()) {
      String peer = link.peer();
      site.recordBacklog(
          peer,
          streamLinks(lastReports, peer).mapToLong(LinkReport::getPendingRecords).sum(),
          streamLinks(lastReports, peer).mapToLong(LinkReport::getPendingBytes).sum());
      LinkState state = updateLinkState(peer, lastReports);
      if (!state.getConnected() && state.getSinceMillis() > 0) {
        link.backdateDisconnection(Instant.ofEpochMilli(state.getSinceMillis()));
      }
      if (meteredPeers.add(peer)) {
        addGauges(peer);
      }
    }
  }

  private void addGauges(String peer) {
    reporter.addGauges(peer);
    Gauge.builder("legate.outbox.remaining.seconds", () -> estimateRemainingSeconds(peer))
        .description("Time to drain the whole site's outbox at the current rate")
        .tag("peer", peer)
        .register(meters);
  }

  private double estimateRemainingSeconds(String peer) {
    if (!collectStalls(lastReports, peer).isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    long pendingBytes = streamLinks(lastReports, peer).mapToLong(LinkReport::getPendingBytes).sum();
    return pendingBytes == 0
        ? 0
        : pendingBytes
            / streamLinks(lastReports, peer).mapToDouble(LinkReport::getBytesPerSecond).sum();
  }

  private SiteStatus.Peer describePeer(
      String peer, List<NodeReport> nodeReports, List<NodeReport> shardReports) {
    LinkState state = updateLinkState(peer, nodeReports);
    OutboxTotals totals =
        shardReports.stream()
            .map(report -> NodeReporter.getTotals(report, peer))
            .reduce(OutboxTotals.getDefaultInstance(), NodeReporter::addTotals);
    PeerState local = links.getState(peer);
    Instant since =
        state.getSinceMillis() == 0 ? local.since() : Instant.ofEpochMilli(state.getSinceMillis());
    // A detached site refuses deliveries, and its own are refused, so the sent bytes drain nothing.
    boolean isRefused =
        site.getRole().state() == SiteReport.State.DETACHED
            || site.findReport(peer)
                .filter(report -> report.getState() == SiteReport.State.DETACHED)
                .isPresent();
    List<LinkReport> senders = isRefused ? List.of() : streamLinks(nodeReports, peer).toList();
    return new SiteStatus.Peer(
        new PeerState(peer, state.getConnected(), since, local.roundTripTime()),
        totals.getRecordCount(),
        totals.getByteCount(),
        totals.getProjectCount(),
        senders.stream().mapToDouble(LinkReport::getRecordsPerSecond).sum(),
        senders.stream().mapToDouble(LinkReport::getBytesPerSecond).sum(),
        Duration.ofMillis(totals.getLagMillis()),
        totals.getLargestBacklogsMap(),
        collectStalls(nodeReports, peer),
        streamLinks(nodeReports, peer)
            .map(LinkReport::getTunnelSite)
            .filter(name -> !name.isEmpty())
            .findFirst());
  }

  /**
   * The site's link state changes once all running nodes agree, so that a client that sees it gets
   * the matching behavior from every node. It is stored, so the start of a cut survives restarts.
   */
  private LinkState updateLinkState(String peer, List<NodeReport> reports) {
    LinkState stored =
        Messages.readLocal(cluster.catalog(), LINK_PREFIX + peer, LinkState.parser());
    List<LinkState> states = streamLinks(reports, peer).map(LinkReport::getState).toList();
    if (states.isEmpty()
        || states.stream().anyMatch(state -> state.getConnected() == stored.getConnected())) {
      return stored;
    }
    LinkState agreed = Collections.max(states, Comparator.comparingLong(LinkState::getSinceMillis));
    site.writeLocal(CATALOG_ID, LocalEntries.putMessage(LINK_PREFIX + peer, agreed));
    return agreed;
  }

  private List<NodeReport> queryNodes() {
    return Parallel.mapAll(
            cluster.listNodes(),
            node ->
                queries.queryNode(node.name(), ReportRequest.getDefaultInstance(), NODE_TIMEOUT))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private static Map<Long, String> collectStalls(List<NodeReport> reports, String peer) {
    Map<Long, String> stalls = new TreeMap<>();
    streamLinks(reports, peer).forEach(link -> stalls.putAll(link.getStallsMap()));
    return stalls;
  }

  private static Stream<LinkReport> streamLinks(List<NodeReport> reports, String peer) {
    return reports.stream()
        .map(report -> report.getLinksOrDefault(peer, LinkReport.getDefaultInstance()));
  }
}
