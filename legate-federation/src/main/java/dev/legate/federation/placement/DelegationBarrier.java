package dev.legate.federation.placement;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.SiteCalls;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Establishes that every site has every record, in every project, that was written without
 * knowledge of a transfer, and that no such record can follow.
 */
final class DelegationBarrier {
  private static final SiteMethod<Int64Value, Empty> DRAIN_SITE =
      new SiteMethod<>("DrainSite", Int64Value.parser(), Empty.parser());
  private static final SiteMethod<Int64Value, Empty> DRAIN_SHARD =
      new SiteMethod<>("DrainShard", Int64Value.parser(), Empty.parser());
  private static final Int64Value NO_FENCE = Int64Value.of(0);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final SiteCalls calls;
  private final ProjectReconciler reconciler;

  DelegationBarrier(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      SiteCalls calls,
      ProjectReconciler reconciler) {
    this.reconciler = reconciler;
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.calls = calls;
    calls.register(DRAIN_SITE, (_, _, fence) -> drainSite(fence));
    calls.register(DRAIN_SHARD, (_, projectId, fence) -> drainShard(projectId, fence));
  }

  /** Refuses if a cut or a backlog would keep {@link #pass} from ending promptly. */
  void requirePassable() {
    requireRetirementsComplete();
    drainSites(site.loadTopology().listActiveSites(), NO_FENCE);
  }

  /** Runs at the primary, for the transfers in the catalog up to {@code catalogVersion}. */
  void pass(long catalogVersion) {
    cluster.syncCatalog();
    List<String> replicas = site.loadTopology().listPeers();
    requireRetirementsComplete();
    // In this order, because a replica answers a recall with a record, which the primary relays.
    drainSite(Int64Value.of(catalogVersion));
    drainSites(replicas, Int64Value.of(catalogVersion));
    if (replicas.size() > 1) {
      drainSite(NO_FENCE);
    }
  }

  /** A project accepts a retired site's records, which no fence stops, until it learns of that. */
  private void requireRetirementsComplete() {
    if (!site.topology().listRetiredSites().isEmpty() && reconciler.countOutdatedProjects() > 0) {
      throw new RefusedException(
          Code.UNAVAILABLE, "some projects lack the current list of sites; try again");
    }
  }

  private void drainSites(List<String> sites, Int64Value fence) {
    Parallel.runAll(sites, name -> calls.call(name, CATALOG_ID, DRAIN_SITE, fence));
  }

  @CanIgnoreReturnValue
  private Empty drainSite(Int64Value fence) {
    var layout = SiteTopology.read(cluster.syncCatalog());
    site.requireWritable();
    // Commands and calls reach a shard through any one of its projects.
    Map<Integer, Long> projectIdsByShard = new HashMap<>();
    int projectShardCount = layout.getShardsCount() - 1;
    site.catalog()
        .streamProjectsById(0)
        .takeWhile(_ -> projectIdsByShard.size() < projectShardCount)
        .map(Project::getId)
        .forEach(id -> projectIdsByShard.put(cluster.locate(id).shardId(), id));
    Parallel.runAll(
        projectIdsByShard.values(), id -> calls.call(site.name(), id, DRAIN_SHARD, fence));
    // A project that moved meanwhile may have missed the drain of both of its shards.
    if (layout.hasMove()
        || SiteTopology.read(cluster.syncCatalog()).getPlacementEpoch()
            != layout.getPlacementEpoch()) {
      throw new RefusedException(
          Code.OVERLOADED, "projects are moving between the shards of " + site.name());
    }
    return Empty.getDefaultInstance();
  }

  private Empty drainShard(long projectId, Int64Value fence) {
    if (!fence.equals(NO_FENCE)) {
      requireAccepted(
          cluster.submit(site.newCommand(projectId).setFenceDelegations(fence.getValue()).build()));
    }
    cluster.syncCatalog();
    Deadline deadline = Deadline.after(config.linkTimeout());
    try (ShardHandle shard = cluster.readShard(cluster.locate(projectId).shardId())) {
      for (String peer : site.loadTopology().listPeers()) {
        for (long pendingId : shard.view().listPendingProjects(peer)) {
          awaitAcknowledgement(
              pendingId, peer, shard.project(pendingId).log().getApplied(), deadline);
        }
      }
    }
    return Empty.getDefaultInstance();
  }

  private void awaitAcknowledgement(
      long projectId, String peer, VersionVector target, Deadline deadline) {
    while (!cluster.readStale(
        projectId, view -> isAcknowledged(view.log().getOutbox(peer), target))) {
      if (deadline.isExpired()) {
        throw new RefusedException(
            Code.OVERLOADED, "project %d has a backlog for %s".formatted(projectId, peer));
      }
      Blocking.sleep(POLL_INTERVAL);
    }
  }

  private static boolean isAcknowledged(OutboxState outbox, VersionVector target) {
    return outbox.getPendingRecords() == 0
        || VersionVectors.covers(outbox.getAcknowledged(), target);
  }
}
