package dev.legate.federation.failover;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.Prunes;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.core.rescue.ProjectRescue;
import dev.legate.core.site.SavedCopies;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Prunes a copy whose ID a rolled-back primary had given to another project. A saved copy leaves
 * its objects in the store, where the readers of this project could get them by their IDs.
 */
public final class ReusedIdPruner {
  /** Answers whether no unreachable object is left. */
  private static final SiteMethod<Empty, BoolValue> PRUNE =
      new SiteMethod<>("PruneReusedId", Empty.parser(), BoolValue.parser());

  /** A walk of the project outlasts any call, so the caller polls. */
  private static final Duration POLL_TIME = Duration.ofMillis(500);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final ConcurrentMap<Long, CompletableFuture<Void>> jobs = new ConcurrentHashMap<>();

  public ReusedIdPruner(
      LocalSite site, SiteCluster cluster, Scheduler scheduler, SiteTransport transport) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.transport = transport;
    transport.register(PRUNE, Callers.LOCAL_NODES, (_, projectId, _) -> pollJob(projectId));
  }

  /** Returns whether the copy can have another project's objects, and so must not be served. */
  boolean mayHaveForeignObjects(ProjectView view) {
    return SavedCopies.exists(view) && isReused(cluster.syncCatalog(), view.projectId());
  }

  /**
   * Returns those of {@code projectIds} whose saved copies may be settled, and prunes the others.
   */
  List<Long> selectPruned(List<Long> projectIds) {
    ProjectView catalog = cluster.syncCatalog();
    return projectIds.stream()
        .filter(id ->
            !isReused(catalog, id)
                || transport.sendToLocalHolder(id, PRUNE, Empty.getDefaultInstance()).getValue())
        .toList();
  }

  private boolean isReused(ProjectView catalog, long projectId) {
    return ProjectRescue.findCopyId(catalog, site.name(), projectId).isPresent();
  }

  private BoolValue pollJob(long projectId) {
    CompletableFuture<Void> job =
        jobs.computeIfAbsent(projectId, _ -> scheduler.runAsync(() -> pruneProject(projectId)));
    if (!Blocking.awaitDone(job, POLL_TIME)) {
      return BoolValue.of(false);
    }
    jobs.remove(projectId, job);
    Blocking.await(job);
    return BoolValue.of(true);
  }

  private void pruneProject(long projectId) {
    try {
      while (!cluster.read(projectId, SavedCopies::mayReturn)) {
        if (Prunes.pruneObjects(cluster, projectId, Set.of()) == Prunes.Outcome.NOTHING_FOUND) {
          // A snapshot in progress also yields no plan.
          try (ProjectHandle project = cluster.read(projectId)) {
            project.view().log().requireComplete();
          }
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
