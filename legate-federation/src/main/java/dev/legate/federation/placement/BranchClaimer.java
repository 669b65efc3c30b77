package dev.legate.federation.placement;

import com.google.common.collect.Lists;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.ProjectView;
import dev.legate.core.alias.ClaimPlan;
import dev.legate.core.alias.PendingClaims;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.ProjectWatcher;
import dev.legate.federation.write.CommandRouter;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Runs the {@link ClaimPlan}s of the shards that this node leads. A new provisional branch starts
 * its claim at once, and a periodic scan resumes the claims that a cut or a failure has left.
 */
public final class BranchClaimer implements RecordListener {
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(10);
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_BATCH_SIZE = 128;

  /** Keeps the renames after a long cut from delaying pushes. */
  private static final int MAX_RUNNING_CLAIM_COUNT = 512;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final PeriodicTask worker;
  private final Clock clock;
  private final Links links;
  private final CommandRouter router;
  private final ProjectWatcher watcher;
  private final Set<Long> dirtyProjectIds = ConcurrentHashMap.newKeySet();
  private final Set<BranchAlias> runningClaims = ConcurrentHashMap.newKeySet();

  public BranchClaimer(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      Clock clock,
      Links links,
      CommandRouter router,
      ProjectWatcher watcher) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.worker = scheduler.createWorker("claim-branches", BATCH_INTERVAL, this::startClaims);
    this.clock = clock;
    this.links = links;
    this.router = router;
    this.watcher = watcher;
  }

  public void start() {
    worker.start();
    scheduler.repeat("scan-provisional-branches", SCAN_INTERVAL, this::scanShards);
  }

  /** See {@link dev.legate.federation.Federation#readAfterClaims}. */
  public ProjectHandle readAfterClaims(long projectId, Predicate<BranchAlias> filter) {
    ProjectHandle project = cluster.read(projectId);
    boolean current = false;
    try {
      current = !awaitClaims(project.view(), filter);
      return current ? project : cluster.readStale(projectId);
    } finally {
      if (!current) {
        project.close();
      }
    }
  }

  /** See {@link dev.legate.federation.Federation#awaitClaims}. */
  public boolean awaitClaims(ProjectView snapshot, Predicate<BranchAlias> filter) {
    Set<BranchAlias> awaited =
        listRecentClaims(snapshot).stream().filter(filter).collect(Collectors.toSet());
    if (awaited.isEmpty()) {
      return false;
    }
    watcher.awaitCondition(
        snapshot.projectId(),
        PendingClaims.GRACE_PERIOD,
        view -> Collections.disjoint(awaited, listRecentClaims(view)));
    return true;
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    if (records.stream()
        .flatMap(logged -> logged.record().getChangesList().stream())
        .anyMatch(change -> change.getAlias().getSite().equals(site.name()))) {
      markDirty(projectId);
    }
  }

  /** See {@link dev.legate.federation.Federation#listRecentClaims}. */
  public List<BranchAlias> listRecentClaims(ProjectView view) {
    long nowMillis = clock.millis();
    long graceMillis = PendingClaims.GRACE_PERIOD.toMillis();
    // Rounded down, so that successive fetches read one range, whose emptiness the store caches.
    long firstMillis = (Math.floorDiv(nowMillis, graceMillis) - 1) * graceMillis;
    return isIsolated()
        ? List.of()
        : PendingClaims.listSince(view, firstMillis).stream()
            .filter(alias -> PendingClaims.isRecent(alias.getCreatedAtMillis(), nowMillis))
            .filter(alias ->
                links.isReachable(alias.getSite())
                    && links.isReachable(view.leases().getOwner(alias.getName())))
            .toList();
  }

  private void scanShards() {
    for (ShardLocation location : cluster.listShards()) {
      if (cluster.isLeader(location.shardId()) && !isIsolated()) {
        try (ShardHandle shard = cluster.readShardStale(location.shardId())) {
          PendingClaims.listProjects(shard.reader()).forEach(this::markDirty);
        }
      }
    }
  }

  private void markDirty(long projectId) {
    dirtyProjectIds.add(projectId);
    worker.signal();
  }

  private boolean isIsolated() {
    List<String> peers = site.topology().listPeers();
    return !peers.isEmpty() && peers.stream().noneMatch(links::isReachable);
  }

  private boolean startClaims() {
    for (long projectId : List.copyOf(dirtyProjectIds)) {
      dirtyProjectIds.remove(projectId);
      if (!isIsolated()
          && cluster.isLocal(projectId)
          && cluster.isLeader(cluster.locate(projectId).shardId())) {
        ClaimPlan plan = cluster.readStale(projectId, ClaimPlan::create);
        startBatches(plan.ready(), this::claimBranches);
        plan.waitingByOwner()
            .forEach((owner, waiting) -> {
              if (links.isReachable(owner)) {
                startBatches(waiting, batch -> requestNames(owner, batch));
              }
            });
      }
    }
    return false;
  }

  /**
   * {@code step} returns whether it has made progress, after which the next step starts at once.
   */
  private void startBatches(List<BranchAlias> aliases, Predicate<List<BranchAlias>> step) {
    // Requests and webhooks wait for a recent claim, so it does not queue behind old ones.
    List<BranchAlias> started =
        aliases.stream()
            .filter(alias ->
                runningClaims.size() < MAX_RUNNING_CLAIM_COUNT
                    || PendingClaims.isRecent(alias.getCreatedAtMillis(), clock.millis()))
            .filter(runningClaims::add)
            .toList();
    for (List<BranchAlias> batch : Lists.partition(started, MAX_BATCH_SIZE)) {
      scheduler.start(
          "claim branches",
          () -> {
            boolean progressed;
            try {
              progressed = step.test(batch);
            } finally {
              batch.forEach(runningClaims::remove);
            }
            if (progressed) {
              markDirty(batch.getFirst().getProjectId());
            }
          });
    }
  }

  private boolean requestNames(String owner, List<BranchAlias> waiting) {
    return !router.execute(ClaimPlan.toCession(site.name(), waiting).build()).hasRefusal()
        && cluster.readStale(
            waiting.getFirst().getProjectId(),
            view ->
                waiting.stream()
                    .anyMatch(
                        alias -> !ClaimPlan.findNextOwner(view, alias).equals(Optional.of(owner))));
  }

  private boolean claimBranches(List<BranchAlias> ready) {
    return Parallel.mapAll(ready, this::claimBranch).stream()
        .anyMatch(result -> result.getSequence() > 0);
  }

  private CommandResult claimBranch(BranchAlias alias) {
    CommandResult result = router.execute(ClaimPlan.toClaim(alias, /* abandon= */ false).build());
    return ClaimPlan.isPermanentRefusal(result)
        ? router.execute(ClaimPlan.toClaim(alias, /* abandon= */ true).build())
        : result;
  }
}
