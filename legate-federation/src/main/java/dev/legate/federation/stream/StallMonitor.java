package dev.legate.federation.stream;

import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.stream.LogView;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the outboxes of the shards that this node leads for streams without progress. */
public final class StallMonitor {
  private static final Logger logger = LoggerFactory.getLogger(StallMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** One request that times out is not a stall. */
  private static final int PROGRESS_TIMEOUTS_PER_STALL = 3;

  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Links links;
  private final MeterRegistry meters;
  private final ConcurrentMap<String, StreamProgress> progressByPeer = new ConcurrentHashMap<>();

  StallMonitor(
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Links links,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.links = links;
    this.meters = meters;
  }

  /** Returns the reason of each stall by project ID, or nothing while the link is down. */
  public Map<Long, String> listStalls(String peer) {
    return links.findTo(peer).filter(PeerLink::isConnected).isPresent()
        ? getProgress(peer).listStalls()
        : Map.of();
  }

  /** Time during which {@code maySend} is false does not count against a stream. */
  void start(BooleanSupplier maySend) {
    scheduler.repeat(
        "detect-stalled-streams",
        POLL_INTERVAL,
        () -> {
          if (maySend.getAsBoolean()) {
            links.list().forEach(this::observeLink);
          }
        });
  }

  StreamProgress getProgress(String peer) {
    return progressByPeer.computeIfAbsent(
        peer,
        _ -> {
          Gauge.builder("legate.stream.stalled", () -> listStalls(peer).size())
              .description("Projects whose records do not reach a connected peer")
              .tag("peer", peer)
              .register(meters);
          return new StreamProgress(
              config.progressTimeout().multipliedBy(PROGRESS_TIMEOUTS_PER_STALL));
        });
  }

  private void observeLink(PeerLink link) {
    StreamProgress progress = getProgress(link.peer());
    if (!link.isConnected()) {
      return;
    }
    Set<Long> knownIds = progress.listStalls().keySet();
    // The nominal interval, so that a pause of this process does not count against its streams.
    progress.observeOutboxes(readOutboxes(link.peer()), POLL_INTERVAL);
    progress
        .listStalls()
        .forEach((projectId, reason) -> {
          if (!knownIds.contains(projectId)) {
            logger.error(
                "Replication of project {} to site {} is stalled: {}",
                projectId,
                link.peer(),
                reason);
          }
        });
  }

  /** Omits stopped projects, which are reported as such. */
  private Map<Long, StreamProgress.Outbox> readOutboxes(String peer) {
    Map<Long, StreamProgress.Outbox> outboxes = new HashMap<>();
    for (ShardLocation location : cluster.listShards()) {
      if (!cluster.isLeader(location.shardId())) {
        continue;
      }
      try (ShardHandle shard = cluster.readShardStale(location.shardId())) {
        for (long projectId : shard.view().listPendingProjects(peer)) {
          LogView log = shard.project(projectId).log();
          log.findOldestMissingPosition(log.getOutbox(peer).getAcknowledged())
              .ifPresent(position ->
                  outboxes.put(
                      projectId, new StreamProgress.Outbox(position, log.state().getPosition())));
        }
        shard.view().listStoppedProjects().forEach(outboxes::remove);
      }
    }
    return outboxes;
  }
}
