package dev.legate.federation.placement;

import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Ticker;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.ProjectView;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.Scopes;
import dev.legate.core.lease.SiteScopes;
import dev.legate.core.policy.ActivityAnalysis;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.Project;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.CommandRouter;
import dev.legate.federation.write.LeaseSteps;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries out the moves that {@link Placement} and {@link ActivityAnalysis} plan, at the primary's
 * shard leaders. A project is examined after each record that can misplace a lease, and then until
 * no move remains. A new leader examines all of its projects once, so nothing here needs to be
 * durable.
 */
public final class LeaseReconciler implements RecordListener {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final int PROJECTS_PER_SWEEP_STEP = 1000;
  private static final int MAX_CONCURRENT_PROJECT_COUNT = 256;
  private static final long SWEEP_FINISHED = -1;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final PeriodicTask worker;
  private final Clock clock;
  private final Links links;
  private final LeaseSteps leaseSteps;
  private final CommandRouter router;
  private final ActivityObserver activity;
  private final Set<Long> dirtyProjectIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> runningProjectIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastSweptProjectId = new AtomicLong(SWEEP_FINISHED);
  private final RecentLoans recentLoans;

  public LeaseReconciler(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      Links links,
      LeaseSteps leaseSteps,
      CommandRouter router,
      ActivityObserver activity) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.worker = scheduler.createWorker("reconcile-leases", INTERVAL, this::reconcileProjects);
    this.clock = clock;
    this.links = links;
    this.leaseSteps = leaseSteps;
    this.router = router;
    this.activity = activity;
    this.recentLoans =
        new RecentLoans(config.linkTimeout(), config.progressTimeout(), Ticker.systemTicker());
  }

  public void start() {
    worker.start();
  }

  public void onLeadershipChanged(int shardId, boolean leader) {
    if (leader) {
      lastSweptProjectId.set(0);
      worker.signal();
    }
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    if (site.topology().isPrimary()) {
      // The project has arrived from another shard.
      if (records.isEmpty()) {
        markDirty(projectId);
      }
      records.stream()
          .flatMap(logged -> Records.flatten(logged.record()))
          .forEach(record -> {
            recentLoans.observeChanges(projectId, record.getChangesList());
            record.getChangesList().forEach(change -> observeChange(projectId, change));
          });
    }
  }

  private void observeChange(long projectId, Change change) {
    if (change.hasLease()
        || change.hasPin()
        || change.hasProtection()
        || change.hasSite()
        || ActivityAnalysis.isBranchCreation(change)) {
      markDirty(projectId);
    }
  }

  private void markDirty(long projectId) {
    dirtyProjectIds.add(projectId);
    worker.signal();
  }

  /** Returns whether any project remains to be examined. */
  private boolean reconcileProjects() {
    if (!site.topology().isPrimary()) {
      return false;
    }
    if (site.hasCurrentDisks()) {
      advanceSweep();
      reconcileDirtyProjects();
    }
    return !dirtyProjectIds.isEmpty() || lastSweptProjectId.get() != SWEEP_FINISHED;
  }

  private void reconcileDirtyProjects() {
    for (long projectId : List.copyOf(dirtyProjectIds)) {
      if (runningProjectIds.size() < MAX_CONCURRENT_PROJECT_COUNT
          && !runningProjectIds.contains(projectId)) {
        // Removed first, so that a record which is applied meanwhile adds the project again.
        dirtyProjectIds.remove(projectId);
        boolean settled = false;
        try {
          settled = !isLeader(projectId) || reconcileProject(projectId);
        } finally {
          if (!settled) {
            dirtyProjectIds.add(projectId);
          }
        }
      }
    }
  }

  private void advanceSweep() {
    long lastId = lastSweptProjectId.get();
    if (lastId != SWEEP_FINISHED) {
      cluster.syncCatalog();
      List<Long> projectIds =
          site.catalog()
              .streamProjectsById(lastId)
              .limit(PROJECTS_PER_SWEEP_STEP)
              .map(Project::getId)
              .toList();
      dirtyProjectIds.addAll(projectIds);
      lastSweptProjectId.compareAndSet(
          lastId, projectIds.isEmpty() ? SWEEP_FINISHED : projectIds.getLast());
    }
  }

  private boolean isLeader(long projectId) {
    return cluster.isLocal(projectId) && cluster.isLeader(cluster.locate(projectId).shardId());
  }

  /** Starts the moves that are possible now, and returns whether every lease is in place. */
  private boolean reconcileProject(long projectId) {
    boolean analyzed = !activity.hasUnanalyzedRecords(projectId);
    return cluster.readStale(
        projectId,
        view -> {
          List<Placement.Move> moves = Placement.planMoves(view);
          Map<String, List<String>> scopesByPeer =
              moves.stream()
                  .filter(move -> links.isReachable(move.owner()))
                  .filter(move -> links.isReachable(move.target()))
                  .filter(move -> !mayBeInUse(view, move.scope()))
                  .collect(
                      groupingBy(
                          move -> move.getPeer(site.name()),
                          mapping(Placement.Move::scope, toList())));
          List<Runnable> steps = new ArrayList<>();
          scopesByPeer.forEach(
              (peer, scopes) -> steps.add(() -> leaseSteps.placeAll(projectId, peer, scopes)));
          List<Lease> grants =
              analyzed && learnsScopes() ? ActivityAnalysis.planScopeMoves(view) : List.of();
          grants.stream()
              .filter(grant -> canGrant(view, grant))
              .forEach(grant ->
                  steps.add(() -> router.moveLease(projectId, grant.getScope(), grant.getSite())));
          List<LeasePin> pins = SiteScopes.planFallbackPins(view);
          pins.forEach(pin ->
              steps.add(() ->
                  requireAccepted(
                      router.execute(
                          Command.newBuilder().setProjectId(projectId).setPinLease(pin).build()))));
          if (!steps.isEmpty()) {
            runningProjectIds.add(projectId);
            scheduler.start("place leases", () -> runSteps(projectId, steps));
          }
          return analyzed && moves.isEmpty() && grants.isEmpty() && pins.isEmpty();
        });
  }

  private boolean learnsScopes() {
    return config.leases().adaptiveCreationScopes() && !site.topology().listPeers().isEmpty();
  }

  private boolean canGrant(ProjectView view, Lease grant) {
    Duration tenure = config.leases().minimumTenure();
    return links.isReachable(grant.getSite())
        && links.isReachable(view.leases().getOwner(grant.getScope()))
        && view.leases()
            .findRow(grant.getScope())
            .filter(row ->
                !row.getClaimed()
                    && !Intervals.hasElapsed(tenure, row.getSinceMillis(), clock.millis()))
            .isEmpty();
  }

  /**
   * Returns whether the request that borrowed {@code scope} may still be running. A wrong answer
   * only makes that request borrow it again.
   */
  private boolean mayBeInUse(ProjectView view, String scope) {
    boolean openReview =
        Scopes.parseReviewNumber(scope)
            .flatMap(new ReviewView(view)::findReview)
            .filter(Reviews::isOpen)
            .isPresent();
    long ageMillis = clock.millis() - view.leases().findLongestMatch(scope).getSinceMillis();
    // A merge can compute for as long as its caller waits.
    return (view.leases().findLoan(scope).isPresent()
            && recentLoans.isRecent(view.projectId(), scope))
        || (openReview && Math.abs(ageMillis) < config.progressTimeout().toMillis());
  }

  private void runSteps(long projectId, List<Runnable> steps) {
    try {
      Parallel.runAll(steps, Runnable::run);
    } finally {
      runningProjectIds.remove(projectId);
    }
  }
}
