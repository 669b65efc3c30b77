package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.rescue.HistoryReplayer;
import dev.legate.federation.rescue.LostPackRemover;
import dev.legate.federation.rescue.OrphanUploader;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Has the orphans of a rejoining site's copy rescued, sets the copy aside, and replays the rest.
 */
public final class OrphanedCopies {
  private static final SiteMethod<Empty, Empty> REPLACE =
      new SiteMethod<>("ReplaceOrphanedCopy", Empty.parser(), Empty.parser());

  /** A rescue outlasts any call, so the caller polls. */
  private static final Duration POLL_TIME = Duration.ofMillis(500);

  private static final int MAX_CONCURRENT_RESCUES = 8;

  private final LocalSite site;
  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final OrphanUploader uploader;
  private final HistoryReplayer replayer;
  private final LostPackRemover lostPacks;
  private final Semaphore slots = new Semaphore(MAX_CONCURRENT_RESCUES, /* fair= */ true);
  private final ConcurrentMap<Long, CompletableFuture<Void>> jobs = new ConcurrentHashMap<>();
  private volatile Function<ProjectView, List<LocalMutation>> inheritedEntries = _ -> List.of();

  public OrphanedCopies(
      LocalSite site,
      SiteLog cluster,
      Scheduler scheduler,
      SiteTransport transport,
      OrphanUploader uploader) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.transport = transport;
    this.uploader = uploader;
    this.replayer = new HistoryReplayer(cluster, transport);
    this.lostPacks = new LostPackRemover(cluster, scheduler, transport);
    transport.register(REPLACE, Callers.LOCAL_NODES, (_, projectId, _) -> pollJob(projectId));
  }

  /** See {@link dev.legate.federation.Federation#setInheritedEntries}. */
  public void setInheritedEntries(Function<ProjectView, List<LocalMutation>> reader) {
    inheritedEntries = reader;
  }

  /**
   * Starts the work, and throws if it has failed. The leader does it once for all nodes that ask.
   */
  void advanceReplacement(long projectId) {
    var _ = transport.sendToLocalLeader(projectId, REPLACE, Empty.getDefaultInstance());
  }

  private Empty pollJob(long projectId) {
    CompletableFuture<Void> job =
        jobs.computeIfAbsent(projectId, _ -> scheduler.runAsync(() -> replaceCopy(projectId)));
    var _ = job.thenRun(() -> jobs.remove(projectId, job));
    if (Blocking.awaitDone(job, POLL_TIME)) {
      jobs.remove(projectId, job);
      Blocking.await(job);
    }
    return Empty.getDefaultInstance();
  }

  private void replaceCopy(long projectId) {
    Blocking.acquirePermit(slots);
    try {
      SiteIdentity identity = Identities.read(cluster.syncCatalog());
      int incarnation = identity.getIncarnation();
      if (!identity.hasRejoin()
          || cluster.read(projectId, view -> view.log().isAdopted(incarnation))) {
        return;
      }
      String primary = identity.getRejoin().getSite();
      // With the incarnation that the rescue was for, because a later one may have another primary.
      Supplier<Command> templates =
          () -> site.newCommand(projectId).setIncarnation(incarnation).build();
      lostPacks.removeLostPacks(projectId, primary);
      try (ProjectHandle former = cluster.read(projectId)) {
        LogView log = former.view().log();
        VersionVector rescued =
            log.getApplied().getHeadsCount() == 0
                ? log.getApplied()
                : uploader.rescueProject(projectId, primary);
        // The catalog's stream never pauses for users, and its replay changes the site's links.
        VersionVector shared =
            projectId == CATALOG_ID
                ? VersionVector.getDefaultInstance()
                : replayer.findSharedRecords(projectId, log, primary);
        discardHistory(templates.get().toBuilder().setDiscardHistory(rescued).build());
        List<LocalMutation> entries = inheritedEntries.apply(former.view());
        if (!entries.isEmpty()) {
          site.writeLocal(
              projectId,
              entries.stream().map(LocalMutation::toBuilder).toArray(LocalMutation.Builder[]::new));
        }
        if (shared.getHeadsCount() > 0) {
          replayer.replayRecords(log, shared, primary, templates);
        }
      }
    } finally {
      slots.release();
    }
  }

  private void discardHistory(Command step) {
    for (CommandResult result = cluster.submit(step);
        result.getRefusal().getCode() != Code.CONFLICT;
        result = cluster.submit(step)) {
      requireAccepted(result);
    }
  }
}
