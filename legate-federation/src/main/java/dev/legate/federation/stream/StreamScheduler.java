package dev.legate.federation.stream;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.policy.BacklogCredit;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.ExpediteRequest;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Tasks;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs a {@link ProjectStream} for each non-empty outbox in the shards that this node leads. */
public final class StreamScheduler implements RecordListener {
  private static final RpcMethod<ExpediteRequest, Int64Value> EXPEDITE =
      RpcMethod.unary(
          "Federation/Expedite",
          ExpediteRequest.getDefaultInstance(),
          Int64Value.getDefaultInstance());

  private static final Logger logger = LoggerFactory.getLogger(StreamScheduler.class);
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);
  private static final int FAILURE_COUNT_TO_WARN = 20;
  private static final int MAX_CONCURRENT_SNAPSHOTS = 8;

  /** Bounds the streams that a scan starts. New writes and waiting users start theirs anyway. */
  private static final int MAX_BACKLOG_STREAMS_PER_PEER = 1024;

  /** What this node sends to one peer. */
  private static final class PeerStreams {
    final ConcurrentMap<Long, ProjectStream> streams = new ConcurrentHashMap<>();
    final Semaphore snapshotSlots = new Semaphore(MAX_CONCURRENT_SNAPSHOTS, true);
    final AtomicBoolean scanning = new AtomicBoolean();
    final DeliveryMeters meters;

    PeerStreams(DeliveryMeters meters) {
      this.meters = meters;
    }
  }

  private final LocalSite site;
  private final Links links;
  private final SiteTransport transport;
  private final MeterRegistry meters;
  private final Acknowledgements acknowledgements;
  private final StallMonitor stalls;
  private final ConcurrentMap<String, PeerStreams> peers = new ConcurrentHashMap<>();
  private final ConcurrentMap<StreamKey, String> peerFaults = new ConcurrentHashMap<>();

  public StreamScheduler(
      LocalSite site, Links links, SiteTransport transport, MeterRegistry meters) {
    this.site = site;
    this.links = links;
    this.transport = transport;
    this.meters = meters;
    this.acknowledgements = new Acknowledgements(site);
    this.stalls = new StallMonitor(site, links, meters);
    site.cluster().rpcServer().register(EXPEDITE, (_, request) -> expediteAsLeader(request));
  }

  public void start() {
    site.tasks()
        .repeat(
            "store acknowledgements",
            site.config().acknowledgementInterval(),
            acknowledgements::flush);
    site.tasks().repeat("scan outboxes", SCAN_INTERVAL, this::startScans);
    stalls.start();
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    if (!site.cluster().isLeader(shardId)) {
      return;
    }
    boolean primary = site.topology().isPrimary();
    for (PeerLink link : links.list()) {
      boolean outgoing =
          records.stream()
              .map(logged -> logged.record().getOrigin())
              .anyMatch(
                  origin -> primary ? !origin.equals(link.peer()) : origin.equals(site.name()));
      if (outgoing && link.isConnected()) {
        wakeStream(link, shardId, projectId);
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
    site.tasks().start("expedite a stream", () -> sendToLeader(request, progressListener));
  }

  public StallMonitor stalls() {
    return stalls;
  }

  public DeliveryMeters getMeters(String peer) {
    return getStreams(peer).meters;
  }

  /** Returns, by project ID, the faults with which peers refuse this node's deliveries. */
  public Map<Long, String> listPeerFaults() {
    Map<Long, String> faults = new HashMap<>();
    peerFaults.forEach(
        (key, fault) -> faults.put(key.projectId(), "at %s: %s".formatted(key.peer(), fault)));
    return faults;
  }

  /** Finds the outboxes that no commit announces: after a cut, an election or a rewind. */
  public void startScans() {
    for (PeerLink link : links.list()) {
      AtomicBoolean scanning = getStreams(link.peer()).scanning;
      if (link.isSettled() && scanning.compareAndSet(false, true)) {
        site.tasks()
            .start(
                "scan outboxes for " + link.peer(),
                () -> {
                  try {
                    scanOutboxes(link);
                  } finally {
                    scanning.set(false);
                  }
                });
      }
    }
  }

  private void scanOutboxes(PeerLink link) {
    Map<Long, ProjectStream> streams = getStreams(link.peer()).streams;
    for (ShardLocation shard : site.cluster().listShards()) {
      if (!site.cluster().isLeader(shard.shardId())) {
        continue;
      }
      List<Long> projectIds;
      try (ShardHandle handle = site.cluster().readShardStale(shard.shardId())) {
        projectIds = handle.view().listPendingProjects(link.peer());
      }
      for (long projectId : projectIds) {
        if (!link.isConnected() || streams.size() >= MAX_BACKLOG_STREAMS_PER_PEER) {
          return;
        }
        if (!streams.containsKey(projectId)
            && hasUnsentRecords(new StreamKey(projectId, link.peer()))) {
          // Paces the starts, which would otherwise take every CPU at the moment of reconnection.
          link.flowControl()
              .acquireBacklog(new Flow(), BacklogCredit.RECORD_COST_BYTES / 4)
              .close();
          wakeStream(link, shard.shardId(), projectId);
        }
      }
    }
  }

  private boolean hasUnsentRecords(StreamKey key) {
    return !VersionVectors.covers(
        acknowledgements.getAcknowledged(key),
        site.<VersionVector>readStale(key.projectId(), view -> view.log().getApplied()));
  }

  private void sendToLeader(ExpediteRequest request, LongConsumer progressListener) {
    SiteCluster cluster = site.cluster();
    ShardLocation shard = cluster.locate(request.getProjectId());
    if (cluster.isLeader(shard.shardId())) {
      progressListener.accept(expediteAsLeader(request).getValue());
    } else if (shard.leader().isPresent()) {
      progressListener.accept(
          cluster
              .getChannel(shard.leader().get(), "federation")
              .call(EXPEDITE, request, site.config().linkTimeout())
              .getValue());
    }
  }

  private Int64Value expediteAsLeader(ExpediteRequest request) {
    int shardId = site.cluster().locate(request.getProjectId()).shardId();
    links
        .findTo(request.getPeer())
        .ifPresent(link ->
            wakeStream(link, shardId, request.getProjectId()).expedite(request.getPosition()));
    return Int64Value.of(
        stalls.getProgress(request.getPeer()).getProgressCount(request.getProjectId()));
  }

  @CanIgnoreReturnValue
  private ProjectStream wakeStream(PeerLink link, int shardId, long projectId) {
    // Waking and ending a stream both hold its map entry's lock, so no wake-up is lost.
    return getStreams(link.peer())
        .streams
        .compute(
            projectId,
            (_, running) -> {
              ProjectStream stream =
                  running != null ? running : startStream(link, shardId, projectId);
              stream.wake();
              return stream;
            });
  }

  private ProjectStream startStream(PeerLink link, int shardId, long projectId) {
    PeerStreams peer = getStreams(link.peer());
    StreamKey key = new StreamKey(projectId, link.peer());
    ProjectStream stream =
        new ProjectStream(
            new StreamContext(
                site,
                transport,
                link,
                acknowledgements,
                peer.meters,
                stalls.getProgress(link.peer()),
                peer.snapshotSlots),
            key);
    // A partial snapshot outlasts a cut, so that it resumes with the same pack.
    BooleanSupplier active =
        () ->
            site.cluster().isLeader(shardId)
                && (link.isConnected()
                    || (stream.hasPartialSnapshot() && links.list().contains(link)));
    site.tasks().start("stream of project " + projectId, () -> runStream(key, stream, active));
    return stream;
  }

  private void runStream(StreamKey key, ProjectStream stream, BooleanSupplier active) {
    ConcurrentMap<Long, ProjectStream> streams = getStreams(key.peer()).streams;
    try (stream) {
      do {
        deliverWithRetries(key, stream, active);
      } while (active.getAsBoolean()
          && streams.compute(key.projectId(), (_, _) -> stream.hasUnreadEvents() ? stream : null)
              != null);
    } finally {
      streams.compute(key.projectId(), (_, current) -> stream.equals(current) ? null : current);
    }
  }

  private void deliverWithRetries(StreamKey key, ProjectStream stream, BooleanSupplier active) {
    Duration retryDelay = MIN_RETRY_DELAY;
    for (int attempt = 1; active.getAsBoolean(); attempt++) {
      try {
        if (site.topology().isPrimary() && site.isRecovering()) {
          // Its projects may be incomplete. A recovering replica does send, because a primary that
          // was restored at the same time must recover first.
          Tasks.sleep(SCAN_INTERVAL);
          continue;
        }
        stream.deliverOutbox(active);
        break;
      } catch (RuntimeException e) {
        stalls
            .getProgress(key.peer())
            .recordFailure(
                key.projectId(), Objects.requireNonNullElseGet(e.getMessage(), e::toString));
        if (e instanceof RefusedException refused && refused.getCode() == Code.STREAM_FAULT) {
          peerFaults.put(key, refused.getRefusal().getMessage());
        } else if (e instanceof UncheckedIOException) {
          // A pack that was built for the peer is deleted as an orphan during a long cut.
          stream.discardPreparedPacks();
        }
        logger
            .atLevel(attempt == FAILURE_COUNT_TO_WARN ? Level.WARN : Level.DEBUG)
            .setCause(e)
            .log(
                "Attempt {} to deliver project {} to site {} failed",
                attempt,
                key.projectId(),
                key.peer());
      }
      Tasks.sleep(retryDelay);
      retryDelay = Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
    }
    peerFaults.remove(key);
  }

  private PeerStreams getStreams(String peer) {
    return peers.computeIfAbsent(peer, _ -> new PeerStreams(new DeliveryMeters(meters, peer)));
  }
}
