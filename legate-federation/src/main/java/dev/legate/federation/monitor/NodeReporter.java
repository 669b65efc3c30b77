package dev.legate.federation.monitor;

import com.google.common.collect.Maps;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.alias.ClaimPlan;
import dev.legate.core.alias.PendingClaims;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.stream.LogView;
import dev.legate.federation.CutRefusals;
import dev.legate.federation.PeerState;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.proto.LinkReport;
import dev.legate.federation.proto.LinkState;
import dev.legate.federation.proto.NodeReport;
import dev.legate.federation.proto.NodeReportOrBuilder;
import dev.legate.federation.proto.OutboxTotals;
import dev.legate.federation.proto.ReportRequest;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.DeliveryMeters;
import dev.legate.federation.stream.StreamScheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes this node's links and outboxes, for the site's status and for metrics. */
final class NodeReporter {
  private static final Logger logger = LoggerFactory.getLogger(NodeReporter.class);

  private static final int LARGEST_BACKLOG_COUNT = 10;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Clock clock;
  private final Links links;
  private final StreamScheduler streams;
  private final MeterRegistry meters;

  /** Covers the shards that this node leads, so that a sum over nodes counts each shard once. */
  private volatile NodeReport ledShards = NodeReport.getDefaultInstance();

  NodeReporter(
      LocalSite site,
      SiteCluster cluster,
      Clock clock,
      Links links,
      StreamScheduler streams,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.clock = clock;
    this.links = links;
    this.streams = streams;
    this.meters = meters;
    Gauge.builder("legate.stream.stopped", () -> ledShards.getStreamFaultsCount()).register(meters);
  }

  NodeReport createReport(ReportRequest request) {
    NodeReport.Builder report =
        NodeReport.newBuilder().putAllStreamFaults(streams.listPeerFaults());
    report.putAllCutRefusals(new CutRefusals(meters).getCountsByKind());
    Parallel.mapAll(request.getShardIdsList(), shardId -> describeShard(cluster.readShard(shardId)))
        .forEach(shard -> addShard(report, shard));
    for (PeerLink link : links.list()) {
      PeerState state = link.getState();
      DeliveryMeters delivery = streams.getMeters(link.peer());
      report.putLinks(
          link.peer(),
          LinkReport.newBuilder()
              .setState(
                  LinkState.newBuilder()
                      .setConnected(state.connected())
                      .setSinceMillis(state.since().toEpochMilli()))
              .setRecordsPerSecond(delivery.getRecordsPerSecond())
              .setBytesPerSecond(delivery.getBytesPerSecond())
              .setPendingBytes(getTotals(ledShards, link.peer()).getByteCount())
              .setPendingRecords(getTotals(ledShards, link.peer()).getRecordCount())
              .setTunnelSite(link.findTunnelSite().orElse(""))
              .putAllStalls(streams.stalls().listStalls(link.peer()))
              .build());
    }
    return report.build();
  }

  void measureLedShards() {
    NodeReport.Builder report =
        NodeReport.newBuilder().putAllStreamFaults(streams.listPeerFaults());
    for (ShardLocation shard : cluster.listShards()) {
      if (cluster.isLeader(shard.shardId())) {
        addShard(report, describeShard(cluster.readShardStale(shard.shardId())));
      }
    }
    Maps.difference(report.getStreamFaultsMap(), ledShards.getStreamFaultsMap())
        .entriesOnlyOnLeft()
        .forEach((projectId, fault) ->
            logger.error("Replication of project {} is stopped: {}", projectId, fault));
    ledShards = report.build();
  }

  void addGauges(String peer) {
    addGauge("legate.outbox.records", peer, OutboxTotals::getRecordCount);
    addGauge("legate.outbox.bytes", peer, OutboxTotals::getByteCount);
    addGauge("legate.outbox.lag.seconds", peer, totals -> totals.getLagMillis() / 1e3);
  }

  static OutboxTotals getTotals(NodeReportOrBuilder report, String peer) {
    return report.getOutboxesOrDefault(peer, OutboxTotals.getDefaultInstance());
  }

  static OutboxTotals addTotals(OutboxTotals left, OutboxTotals right) {
    return OutboxTotals.newBuilder()
        .setRecordCount(left.getRecordCount() + right.getRecordCount())
        .setByteCount(left.getByteCount() + right.getByteCount())
        .setProjectCount(left.getProjectCount() + right.getProjectCount())
        .setLagMillis(Math.max(left.getLagMillis(), right.getLagMillis()))
        .putAllLargestBacklogs(
            Stream.of(left, right)
                .flatMap(totals -> totals.getLargestBacklogsMap().entrySet().stream())
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .limit(LARGEST_BACKLOG_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)))
        .build();
  }

  private static void addShard(NodeReport.Builder report, NodeReport shard) {
    report.putAllStreamFaults(shard.getStreamFaultsMap());
    shard
        .getOutboxesMap()
        .forEach(
            (peer, totals) -> report.putOutboxes(peer, addTotals(getTotals(report, peer), totals)));
  }

  private NodeReport describeShard(ShardHandle shard) {
    try (shard) {
      NodeReport.Builder report = NodeReport.newBuilder();
      for (long projectId : shard.view().listStoppedProjects()) {
        report.putStreamFaults(projectId, shard.project(projectId).log().state().getStreamFault());
      }
      for (String peer : site.topology().listPeers()) {
        Stream.concat(
                shard.view().listPendingProjects(peer).stream()
                    .map(projectId ->
                        describeOutbox(projectId, shard.project(projectId).log(), peer)),
                describeClaims(shard, peer))
            .reduce(NodeReporter::addTotals)
            .ifPresent(totals -> report.putOutboxes(peer, totals));
      }
      return report.build();
    }
  }

  /** Each claim that can proceed is about to write a record, so the site has not converged. */
  private Stream<OutboxTotals> describeClaims(ShardHandle shard, String peer) {
    if (!links.isReachable(peer)) {
      return Stream.empty();
    }
    return PendingClaims.listProjects(shard.reader()).stream()
        .map(shard::project)
        .flatMap(view ->
            PendingClaims.listOwn(view).stream().map(alias -> ClaimPlan.findNextOwner(view, alias)))
        .filter(owner -> owner.map(site.topology()::getNextHop).orElse(peer).equals(peer))
        .map(_ -> OutboxTotals.newBuilder().setRecordCount(1).build());
  }

  private OutboxTotals describeOutbox(long projectId, LogView log, String peer) {
    OutboxState outbox = log.getOutbox(peer);
    OutboxTotals.Builder totals =
        OutboxTotals.newBuilder()
            .setRecordCount(outbox.getPendingRecords())
            .setByteCount(outbox.getPendingBytes())
            .putLargestBacklogs(projectId, outbox.getPendingBytes())
            .setProjectCount(1);
    log.findOldestMissing(outbox.getAcknowledged())
        .ifPresent(oldest ->
            totals.setLagMillis(Math.max(0, clock.millis() - oldest.record().getTimeMillis())));
    return totals.build();
  }

  private void addGauge(String name, String peer, Function<OutboxTotals, Number> value) {
    Gauge.builder(name, () -> value.apply(getTotals(ledShards, peer)))
        .tag("peer", peer)
        .register(meters);
  }
}
