package dev.legate.federation.verify;

import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.PeerState;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.monitor.SiteMonitor;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares all projects with a peer: after each reconnection, every hour, and on request. */
public final class SiteVerifier {
  private static final Logger logger = LoggerFactory.getLogger(SiteVerifier.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration ROLLBACK_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration HANDSHAKE_INTERVAL = Duration.ofHours(1);

  /** The outcome of comparing one project. */
  public enum DigestComparison {
    /** Both sites have the same records and the same refs. */
    EQUAL,
    /** Records are on their way, so the refs cannot be compared now. */
    IN_TRANSIT,
    /** Both sites have the same records, but different refs. */
    DIFFERENT,
    /** The project's replication is stopped at one of the sites. */
    STOPPED,
    /** Records in one direction make no progress although the link is up. */
    STALLED
  }

  /** The comparison on one project, with the reason if it is stopped or stalled. */
  public record Result(long projectId, DigestComparison comparison, String reason) {}

  /** A handshake that covered all projects while the link had been up since a certain time. */
  private record Handshake(Instant connectedSince, Deadline expiry) {}

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final Links links;
  private final DigestExchange digests;
  private final SiteMonitor monitor;

  private final Counter rollbackCounter;
  private final Map<String, Handshake> handshakesByPeer = new HashMap<>();

  /** The last compared project of each unfinished handshake, so that cuts do not restart it. */
  private final Map<String, Long> cursorsByPeer = new HashMap<>();

  private final Set<Map.Entry<String, Long>> differentProjects = ConcurrentHashMap.newKeySet();

  public SiteVerifier(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      Links links,
      DigestExchange digests,
      SiteMonitor monitor,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.links = links;
    this.digests = digests;
    this.monitor = monitor;

    this.rollbackCounter = meters.counter("legate.verify.rollbacks");
    Gauge.builder("legate.verify.different.projects", differentProjects::size).register(meters);
  }

  public void start() {
    scheduler.repeat("reconnection-handshake", POLL_INTERVAL, this::runDueHandshakes);
    scheduler.repeat(
        "check-rolled-back-projects", ROLLBACK_POLL_INTERVAL, this::checkRolledBackProjects);
  }

  /**
   * Compares the stored refs of the next projects after {@code afterId}; -1 starts with the
   * catalog. Returns an empty list after the last project.
   */
  public List<Result> verifyPage(String peer, long afterId) {
    if (!site.loadTopology().listPeers().contains(peer)) {
      throw new RefusedException(
          Code.NOT_FOUND, "%s is not a peer of %s".formatted(peer, site.name()));
    }
    List<Long> projectIds =
        digests
            .streamProjectIds(peer, afterId)
            .limit(DigestExchange.PROJECTS_PER_PAGE)
            .boxed()
            .toList();
    return projectIds.isEmpty()
        ? List.of()
        : verifyProjects(peer, digests.compare(peer, projectIds, true), true);
  }

  /** Compares all projects, and detaches this site if it has lost records. */
  private void runHandshake(String peer) {
    Iterators.partition(
            digests.streamProjectIds(peer, cursorsByPeer.getOrDefault(peer, -1L)).iterator(),
            DigestExchange.PROJECTS_PER_PAGE)
        .forEachRemaining(page -> {
          verifyProjects(peer, digests.compare(peer, page, false), false);
          cursorsByPeer.put(peer, page.getLast());
        });
    cursorsByPeer.remove(peer);
  }

  private void detachSite(long projectId, String evidence) {
    // An erasure also removes acknowledged records.
    cluster.syncCatalog();
    if (site.isSettled() && !site.isPurged(projectId)) {
      rollbackCounter.increment();
      cluster
          .witness()
          .markOutdated(
              "its disks were rolled back: in project %d, %s".formatted(projectId, evidence));
    }
  }

  /** A delivery can reveal a rollback between handshakes, and stops only its own project. */
  private void checkRolledBackProjects() {
    for (ShardLocation location : cluster.listShards()) {
      if (cluster.isLeader(location.shardId()) && site.isSettled()) {
        try (ShardHandle shard = cluster.readShardStale(location.shardId())) {
          for (long projectId : shard.view().listStoppedProjects()) {
            ProjectView view = shard.project(projectId);
            if (view.log().state().getRolledBack()
                && view.isAdmitted(site.getWritingIncarnation())) {
              detachSite(projectId, view.log().state().getStreamFault());
            }
          }
        }
      }
    }
  }

  private void runDueHandshakes() {
    if (!site.isCoordinator() || !site.isSettled()) {
      return;
    }
    for (PeerLink link : links.list()) {
      PeerState state = link.getState();
      Handshake last = handshakesByPeer.get(link.peer());
      if (state.connected()
          && site.findReport(link.peer()).filter(SiteReport::getAdmitted).isPresent()
          && (last == null
              || !last.connectedSince().equals(state.since())
              || last.expiry().isExpired())) {
        runHandshake(link.peer());
        handshakesByPeer.put(
            link.peer(), new Handshake(state.since(), Deadline.after(HANDSHAKE_INTERVAL)));
      }
    }
  }

  @CanIgnoreReturnValue
  private List<Result> verifyProjects(String peer, List<DigestPair> pairs, boolean scanRefs) {
    List<Result> results = new ArrayList<>();

    Map<Long, String> stalls = scanRefs ? monitor.listStalls(peer) : Map.of();
    for (DigestPair pair : pairs) {
      long projectId = pair.getProjectId();
      DigestComparison comparison = compareDigests(pair);
      results.add(
          Optional.ofNullable(stalls.get(projectId))
              .or(() -> pair.remoteStall().map(reason -> "at %s: %s".formatted(peer, reason)))
              .filter(_ ->
                  comparison == DigestComparison.IN_TRANSIT || comparison == DigestComparison.EQUAL)
              .map(reason -> new Result(projectId, DigestComparison.STALLED, reason))
              .orElseGet(() -> new Result(projectId, comparison, pair.getStreamFault())));
      if (comparison == DigestComparison.DIFFERENT
          && differentProjects.add(Map.entry(peer, projectId))) {
        logger.error(
            "Project {} has the same records as at site {}, but different refs", projectId, peer);
      } else if (comparison == DigestComparison.EQUAL && scanRefs) {
        differentProjects.remove(Map.entry(peer, projectId));
      }
      if (pair.provesRollback()) {
        detachSite(projectId, "%s has records that this site has lost".formatted(peer));
      }
    }
    return results;
  }

  private static DigestComparison compareDigests(DigestPair pair) {
    if (!pair.getStreamFault().isEmpty()) {
      return DigestComparison.STOPPED;
    }
    if (!pair.local().getApplied().equals(pair.remote().getApplied())) {
      return DigestComparison.IN_TRANSIT;
    }
    return pair.local().getApplied().getHeadsCount() == 0
            || pair.local().getRefChecksum().equals(pair.remote().getRefChecksum())
        ? DigestComparison.EQUAL
        : DigestComparison.DIFFERENT;
  }
}
