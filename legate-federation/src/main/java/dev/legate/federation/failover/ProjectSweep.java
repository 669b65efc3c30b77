package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Lists;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.catalog.CatalogView;
import dev.legate.federation.proto.OperationProgress;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a step of a rejoin or a promotion for the catalog and then for all projects, until each
 * is done. The projects store their progress, so the next coordinator only has to read them again.
 */
final class ProjectSweep {
  /** What a rejoin or a promotion does. Every method may run on several nodes at once. */
  interface Operation {
    boolean isInProgress(SiteIdentity identity);

    /**
     * Takes the next step in each project, and returns the IDs of those that need no further one.
     */
    Set<Long> advanceProjects(SiteIdentity identity, List<Long> projectIds, boolean urgent);

    /** Runs after the catalog is done, and before the projects are listed. */
    void prepareProjects(SiteIdentity identity);
  }

  private static final Logger logger = LoggerFactory.getLogger(ProjectSweep.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  /** How long a request keeps its project ahead of the others. */
  private static final Duration URGENT_TIME = Duration.ofMinutes(1);

  private static final int PROJECTS_PER_PAGE = 256;
  private static final int PAGES_IN_FLIGHT = 8;

  private final LocalSite site;
  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final Operation operation;
  private final PeriodicTask worker;
  private final ConcurrentMap<Long, CompletableFuture<Void>> urgentJobs = new ConcurrentHashMap<>();

  /** The unfinished projects, if they were listed for {@link #listedIncarnation}. */
  private final Deque<Long> remainingIds = new ArrayDeque<>();

  private int listedIncarnation;
  private long totalCount;
  private Deadline nextProgress = Deadline.after(Duration.ZERO);

  ProjectSweep(
      String name, LocalSite site, SiteLog cluster, Scheduler scheduler, Operation operation) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.operation = operation;
    this.worker = scheduler.createWorker(name, POLL_INTERVAL, this::advanceOperation);
  }

  void start() {
    cluster.addCatalogListener(worker::signal);
    worker.start();
  }

  /** Takes the steps of one project on this node. The result completes when they have ended. */
  CompletableFuture<Void> expedite(long projectId) {
    CompletableFuture<Void> job =
        urgentJobs.computeIfAbsent(
            projectId, _ -> scheduler.runAsync(() -> finishProject(projectId)));
    var _ = job.whenComplete((_, _) -> urgentJobs.remove(projectId, job));
    return job;
  }

  private void finishProject(long projectId) {
    Deadline deadline = Deadline.after(URGENT_TIME);
    while (scheduler.isRunning() && !deadline.isExpired()) {
      try {
        SiteIdentity identity = site.identity();
        if (!operation.isInProgress(identity)
            || !operation
                .advanceProjects(identity, List.of(projectId), /* urgent= */ true)
                .isEmpty()) {
          return;
        }
      } catch (RuntimeException e) {
        logger.debug("A step of project {} failed, and is repeated", projectId, e);
      }
      Blocking.sleep(POLL_INTERVAL);
    }
  }

  /** Returns whether the operation is unfinished. */
  private boolean advanceOperation() {
    if (!site.isCoordinator() || !operation.isInProgress(site.identity())) {
      return false;
    }
    SiteIdentity identity = Identities.read(cluster.syncCatalog());
    if (!operation.isInProgress(identity) || !site.hasCurrentDisks()) {
      return false;
    }
    String waitReason = "";
    try {
      if (listedIncarnation != identity.getIncarnation()) {
        // The catalog's step can change the identity, so the projects wait for the next run.
        waitReason = listProjects(identity) ? "" : "the catalog's records are on their way";
      } else if (advancePages(identity)) {
        site.writeLocal(
            CATALOG_ID, Identities.replace(identity, identity.toBuilder().clearOperation()));
        logger.info(
            "Incarnation {} of site {} serves all projects",
            identity.getIncarnation(),
            site.name());
        return false;
      }
    } catch (RuntimeException e) {
      logger.debug("A step failed, and is repeated", e);
      waitReason = Objects.requireNonNullElseGet(e.getMessage(), e::toString);
    }
    storeProgress(identity, waitReason);
    return true;
  }

  /** Returns false until the catalog is done. */
  private boolean listProjects(SiteIdentity identity) {
    remainingIds.clear();
    totalCount = 0;
    if (operation.advanceProjects(identity, List.of(CATALOG_ID), /* urgent= */ true).isEmpty()) {
      return false;
    }
    operation.prepareProjects(identity);

    new CatalogView(cluster.syncCatalog())
        .streamProjectsById(CATALOG_ID)
        .filter(project -> !project.getPurged())
        .forEach(project -> remainingIds.add(project.getId()));
    totalCount = remainingIds.size();
    listedIncarnation = identity.getIncarnation();
    return true;
  }

  /** Returns whether no project remains. */
  private boolean advancePages(SiteIdentity identity) {
    List<Long> projectIds =
        remainingIds.stream().limit(PROJECTS_PER_PAGE * PAGES_IN_FLIGHT).toList();
    Set<Long> doneIds = ConcurrentHashMap.newKeySet();
    try {
      Parallel.runAll(
          Lists.partition(projectIds, PROJECTS_PER_PAGE),
          page -> doneIds.addAll(operation.advanceProjects(identity, page, /* urgent= */ false)));
    } finally {
      // The unfinished projects go to the end, so that none of them delays the others.
      projectIds.forEach(_ -> remainingIds.remove());
      projectIds.stream().filter(id -> !doneIds.contains(id)).forEach(remainingIds::add);
    }
    return remainingIds.isEmpty();
  }

  private void storeProgress(SiteIdentity identity, String waitReason) {
    OperationProgress progress =
        OperationProgress.newBuilder()
            .setIncarnation(identity.getIncarnation())
            .setCompletedProjects(totalCount - remainingIds.size())
            .setTotalProjects(totalCount)
            .setWaitReason(waitReason)
            .build();
    if (nextProgress.isExpired()
        && !progress.equals(Identities.readProgress(cluster.catalog(), identity))) {
      nextProgress = Deadline.after(PROGRESS_INTERVAL);
      site.writeLocal(CATALOG_ID, Identities.putProgress(progress));
    }
  }
}
