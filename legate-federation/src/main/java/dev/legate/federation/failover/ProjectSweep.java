package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;

import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.catalog.CatalogView;
import dev.legate.federation.proto.OperationProgress;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a step of a rejoin, a promotion or a switchover for the catalog and then for all
 * projects, until each is done. The projects store their progress, so the next coordinator only has
 * to read them again.
 */
final class ProjectSweep {
  /** What one of those operations does. Every method may run on several nodes at once. */
  interface Operation {
    boolean isInProgress(SiteIdentity identity);

    /**
     * Takes the next step in each project, and returns the IDs of those that need no further one.
     */
    Set<Long> advanceProjects(SiteIdentity identity, List<Long> projectIds, boolean urgent);

    /** Runs after the catalog is done, and before the projects are listed. */
    void prepareProjects(SiteIdentity identity);

    /** Runs when all projects are done. */
    default void finish(LocalSite site, SiteIdentity identity) {
      site.writeLocal(
          CATALOG_ID, Identities.replace(identity, identity.toBuilder().clearOperation()));
      logger.info(
          "Incarnation {} of site {} serves all projects", identity.getIncarnation(), site.name());
    }

    /** Returns why the last steps have left a project unfinished, if they know. */
    default String takeWaitReason() {
      return "";
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(ProjectSweep.class);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private final String name;
  private final LocalSite site;
  private final SiteLog cluster;
  private final Operation operation;
  private final PeriodicTask worker;
  private final StepFailures failures = new StepFailures();

  /** The unfinished projects, if they were listed for {@link #listedRun}. */
  private final ProjectQueue remaining;

  private OperationProgress listedRun = OperationProgress.getDefaultInstance();
  private long totalCount;
  private Deadline nextProgress = Deadline.after(Duration.ZERO);

  ProjectSweep(
      String name, LocalSite site, SiteLog cluster, Scheduler scheduler, Operation operation) {
    this.name = name;
    this.site = site;
    this.cluster = cluster;
    this.remaining = new ProjectQueue(scheduler);
    this.operation = operation;
    this.worker = scheduler.createWorker(name, ProjectQueue.POLL_INTERVAL, this::advanceOperation);
  }

  void start() {
    cluster.addCatalogListener(worker::signal);
    worker.start();
  }

  /** Takes the steps of one project on this node. The result completes when they have ended. */
  CompletableFuture<Void> expedite(long projectId) {
    return remaining.expedite(projectId, this::advanceUrgentProject);
  }

  /** Returns whether the project needs no further step. */
  private boolean advanceUrgentProject(long projectId) {
    SiteIdentity identity = site.identity();
    return !operation.isInProgress(identity)
        || !operation.advanceProjects(identity, List.of(projectId), /* urgent= */ true).isEmpty();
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
      if (!listedRun.equals(describeRun(identity))) {
        // The catalog's step can change the identity, so the projects wait for the next run.
        if (!listProjects(identity)) {
          String reported = operation.takeWaitReason();
          waitReason = reported.isEmpty() ? "the catalog's records are on their way" : reported;
        }
      } else if (advancePages(identity)) {
        operation.finish(site, identity);
        return false;
      } else {
        waitReason = operation.takeWaitReason();
      }
    } catch (RuntimeException e) {
      waitReason = failures.recordFailure("a step of the " + name, e);
    }
    storeProgress(identity, waitReason);
    return true;
  }

  /** Returns false until the catalog is done. */
  private boolean listProjects(SiteIdentity identity) {
    remaining.clear();
    totalCount = 0;
    if (operation.advanceProjects(identity, List.of(CATALOG_ID), /* urgent= */ true).isEmpty()) {
      return false;
    }
    operation.prepareProjects(identity);

    new CatalogView(cluster.syncCatalog())
        .streamProjectsById(CATALOG_ID)
        .filter(project -> !project.getPurged())
        .forEach(project -> remaining.add(project.getId()));
    totalCount = remaining.size();
    listedRun = describeRun(identity);
    return true;
  }

  /** Returns whether no project remains. */
  private boolean advancePages(SiteIdentity identity) {
    remaining.advancePages(page -> operation.advanceProjects(identity, page, /* urgent= */ false));
    return remaining.size() == 0;
  }

  /** Returns a value that differs for each operation of this site. */
  private OperationProgress describeRun(SiteIdentity identity) {
    return OperationProgress.newBuilder()
        .setIncarnation(identity.getIncarnation())
        .setHandoverCount(Identities.getSwitchoverCount(cluster.catalog(), identity))
        .build();
  }

  private void storeProgress(SiteIdentity identity, String waitReason) {
    OperationProgress progress =
        describeRun(identity).toBuilder()
            .setCompletedProjects(totalCount - remaining.size())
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
