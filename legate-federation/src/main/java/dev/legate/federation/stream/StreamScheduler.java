package dev.legate.federation.stream;

import com.google.protobuf.Int64Value;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.ExpediteRequest;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Tells the {@link Replicator} of each link about the outboxes of the shards that this node leads.
 */
public final class StreamScheduler implements RecordListener {
  private static final RpcMethod<ExpediteRequest, Int64Value> EXPEDITE =
      RpcMethod.unary(
          "Federation/Expedite",
          ExpediteRequest.getDefaultInstance(),
          Int64Value.getDefaultInstance());

  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Clock clock;
  private final Links links;
  private final SiteTransport transport;
  private final MeterRegistry meters;

  private final StallMonitor stalls;
  private final ConcurrentMap<String, DeliveryMeters> metersByPeer = new ConcurrentHashMap<>();
  private final ConcurrentMap<PeerLink, ReplicatorDriver> drivers = new ConcurrentHashMap<>();

  public StreamScheduler(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      Links links,
      SiteTransport transport,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.clock = clock;
    this.links = links;
    this.transport = transport;
    this.meters = meters;

    this.stalls = new StallMonitor(cluster, config, scheduler, links, meters);
    cluster.rpcServer().register(EXPEDITE, (_, request) -> expediteAsLeader(request));
  }

  public void start() {

    scheduler.repeat("scan-outboxes", SCAN_INTERVAL, this::scanOutboxes);
    stalls.start(this::maySend);
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    if (!cluster.isLeader(shardId)) {
      return;
    }
    boolean primary = site.topology().relaysRecords();
    List<PeerLink> peerLinks = links.list();
    // One read here saves one in the replicator of each site that does not store the project.
    Predicate<String> hasOutbox =
        peerLinks.size() > 1 ? readLogState(shardId, projectId)::containsOutboxes : _ -> true;
    for (PeerLink link : peerLinks) {
      boolean outgoing =
          records.stream()
              .map(logged -> logged.record().getOrigin())
              .anyMatch(
                  origin -> primary ? !origin.equals(link.peer()) : origin.equals(site.name()));
      if (outgoing && link.isConnected() && hasOutbox.test(link.peer())) {
        long position = records.getFirst().position();
        getDriver(link).post(replicator -> replicator.recordAppend(projectId, position));
      }
    }
  }

  /** Tells the project's shard leader that a user waits for {@code peer} to apply {@code log}. */
  public void expedite(long projectId, String peer, LogState log) {
    expedite(projectId, peer, log, _ -> {});
  }

  /** Also passes the listener, later, a number that changes while the stream makes progress. */
  public void expedite(long projectId, String peer, LogState log, LongConsumer progressListener) {
    if (log.getOutboxesOrDefault(peer, OutboxState.getDefaultInstance()).getPendingRecords() == 0) {
      return;
    }
    ExpediteRequest request =
        ExpediteRequest.newBuilder()
            .setProjectId(projectId)
            .setPeer(peer)
            .setPosition(log.getPosition())
            .build();
    scheduler.start("expedite a stream", () -> sendToLeader(request, progressListener));
  }

  /** Returns the leader's number that grows while the stream to {@code peer} makes progress. */
  public long readProgressCount(long projectId, String peer) {
    AtomicLong count = new AtomicLong();
    // A request without a position expedites no record.
    sendToLeader(
        ExpediteRequest.newBuilder().setProjectId(projectId).setPeer(peer).build(), count::set);
    return count.get();
  }

  public StallMonitor stalls() {
    return stalls;
  }

  public DeliveryMeters getMeters(String peer) {
    return metersByPeer.computeIfAbsent(peer, _ -> new DeliveryMeters(meters, peer));
  }

  /** Returns, by project ID, the faults with which peers refuse this node's deliveries. */
  public Map<Long, String> listPeerFaults() {
    Map<Long, String> faults = new HashMap<>();
    drivers.forEach((link, driver) ->
        driver
            .peerFaults()
            .forEach((projectId, fault) ->
                faults.put(projectId, "at %s: %s".formatted(link.peer(), fault))));
    return faults;
  }

  /** Finds the outboxes that no commit announces: after a cut, an election or a rewind. */
  public void startScans() {
    scheduler.start("scan outboxes", this::scanOutboxes);
  }

  /** Unlike a read of the project, it does not wait for a move. */
  private LogState readLogState(int shardId, long projectId) {
    try (ShardHandle shard = cluster.readShardStale(shardId)) {
      return shard.project(projectId).log().state();
    }
  }

  private void scanOutboxes() {
    for (PeerLink link : links.list()) {
      List<Long> projectIds = new ArrayList<>();
      for (ShardLocation shard : cluster.listShards()) {
        if (link.isSettled() && cluster.isLeader(shard.shardId())) {
          try (ShardHandle handle = cluster.readShardStale(shard.shardId())) {
            projectIds.addAll(handle.view().listPendingProjects(link.peer()));
          }
        }
      }
      getDriver(link).postScan(projectIds);
    }
  }

  private void sendToLeader(ExpediteRequest request, LongConsumer progressListener) {
    ShardLocation shard = cluster.locate(request.getProjectId());
    if (cluster.isLeader(shard.shardId())) {
      progressListener.accept(expediteAsLeader(request).getValue());
    } else if (shard.leader().isPresent()) {
      progressListener.accept(
          cluster
              .getChannel(shard.leader().get(), "federation")
              .call(EXPEDITE, request, config.linkTimeout())
              .getValue());
    }
  }

  private Int64Value expediteAsLeader(ExpediteRequest request) {

    links
        .findTo(request.getPeer())
        .ifPresent(link ->
            getDriver(link)
                .post(replicator ->
                    replicator.expedite(request.getProjectId(), request.getPosition())));
    return Int64Value.of(
        stalls.getProgress(request.getPeer()).getProgressCount(request.getProjectId()));
  }

  /** A driver that fails is replaced by the next call, and loses nothing that is not stored. */
  private ReplicatorDriver getDriver(PeerLink link) {
    return drivers.computeIfAbsent(
        link,
        _ -> {
          var driver =
              new ReplicatorDriver(
                  site,
                  cluster,
                  config,
                  scheduler,
                  clock,
                  transport,
                  link,
                  getMeters(link.peer()),
                  stalls.getProgress(link.peer()));
          scheduler.start(
              "replicator for " + link.peer(),
              () -> {
                try {
                  driver.run(() -> links.list().contains(link), this::maySend);
                } finally {
                  drivers.compute(link, (_, _) -> null);
                }
              });
          return driver;
        });
  }

  /** A detached site sends too, because a promotion can collect from it. */
  private boolean maySend() {
    try {
      return cluster.catalog().exists();
    } catch (RefusedException e) {
      // This node has no current catalog.
      return false;
    }
  }
}
