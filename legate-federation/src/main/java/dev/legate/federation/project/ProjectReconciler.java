package dev.legate.federation.project;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.catalog.SubscriptionView;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.UpdateProject;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.CommandRouter;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Brings every project to its specification in the catalog. The two are in different shards, so a
 * request changes only the catalog. It can then wait for {@link #reconcileProject}, and the
 * background workers complete whatever a crash, a cut or a restore interrupts.
 */
public final class ProjectReconciler {
  private static final SiteMethod<Empty, BoolValue> RECONCILE =
      new SiteMethod<>("ReconcileProject", Empty.parser(), BoolValue.parser());

  /** A call for the catalog, whose caller waits for no record of the named project. */
  private static final SiteMethod<Int64Value, BoolValue> RECONCILE_BY_ID =
      new SiteMethod<>("ReconcileProjectById", Int64Value.parser(), BoolValue.parser());

  private static final Logger logger = LoggerFactory.getLogger(ProjectReconciler.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final LocalSite site;
  private final SiteLog cluster;
  private final Links links;
  private final SiteCalls calls;
  private final CommandRouter router;
  private final SpecScanner scanner;
  private final List<PeriodicTask> workers;
  private final Set<Long> delayedProjectIds = ConcurrentHashMap.newKeySet();

  public ProjectReconciler(
      LocalSite site,
      SiteLog cluster,
      Scheduler scheduler,
      Links links,
      SiteCalls calls,
      CommandRouter router) {
    this.site = site;
    this.cluster = cluster;
    this.links = links;
    this.calls = calls;
    this.router = router;
    this.scanner = new SpecScanner(site, cluster);
    this.workers =
        List.of(
            scheduler.createWorker("apply-project-specs", INTERVAL, this::applySpecs),
            scheduler.createWorker("resume-closings", INTERVAL, this::resumeClosings));
    calls.register(RECONCILE, (_, projectId, _) -> BoolValue.of(reconcileAtPrimary(projectId)));
    calls.register(
        RECONCILE_BY_ID,
        (_, _, id) ->
            calls.call(site.name(), id.getValue(), RECONCILE, Empty.getDefaultInstance()));
  }

  public void start() {
    for (PeriodicTask worker : workers) {
      cluster.addCatalogListener(worker::signal);
      worker.start();
    }
  }

  /** See {@link dev.legate.federation.Federation#reconcileProject}. */
  @CanIgnoreReturnValue
  public boolean reconcileProject(long projectId) {
    if (site.getSubscriptionMode(site.name(), projectId) != SubscriptionMode.READ_WRITE) {
      return calls.callPrimary(CATALOG_ID, RECONCILE_BY_ID, Int64Value.of(projectId)).getValue();
    }
    return calls.callPrimary(projectId, RECONCILE, Empty.getDefaultInstance()).getValue();
  }

  /** Returns how many projects may lack their current specification. Zero at a replica. */
  public long countOutdatedProjects() {
    return site.loadTopology().isPrimary() ? scanner.countOutdatedProjects() : 0;
  }

  /** Returns whether projects may remain. */
  private boolean applySpecs() {
    if (!site.isCoordinator() || !site.loadTopology().isPrimary() || !site.isSettled()) {
      return false;
    }
    if (!cluster.catalog().exists()) {
      reconcileAtPrimary(CATALOG_ID);
    }
    return scanner.applyNextBatch() || scanner.retryFailedProjects();
  }

  /** Returns whether a project is being archived or deleted. */
  private boolean resumeClosings() {
    if (!site.isCoordinator() || !site.topology().isPrimary()) {
      return false;
    }
    List<Project> projects = site.catalog().listClosingProjects();
    SubscriptionView subscriptions = site.catalog().subscriptions();
    for (Project project : projects) {
      if (subscriptions.listWriters(project).stream().allMatch(links::isReachable)) {
        resumeClosing(project.getId());
      }
    }
    return !projects.isEmpty();
  }

  private void resumeClosing(long projectId) {
    try {
      reconcileProject(projectId);
      delayedProjectIds.remove(projectId);
    } catch (RefusedException | OutcomeUnknownException e) {
      logger
          .atLevel(delayedProjectIds.add(projectId) ? Level.WARN : Level.DEBUG)
          .log("Closing is delayed: projectId={}, cause={}", projectId, e.getMessage());
    }
  }

  /** Runs on a node that holds the project. Returns false while a closing awaits a replica. */
  @CanIgnoreReturnValue
  private boolean reconcileAtPrimary(long projectId) {
    cluster.syncCatalog();
    site.requireWritable();
    if (!site.loadTopology().isPrimary()) {
      throw RefusedException.forOtherOwner(
          "the project's specification", site.topology().getPrimary());
    }
    Command.Builder command = site.newCommand(projectId);
    if (projectId == CATALOG_ID) {
      requireAccepted(
          cluster.submit(command.setJoinSites(site.loadTopology().toJoinSites()).build()));
      return true;
    }
    Project project = site.catalog().requireProject(projectId);
    command.setApplySpec(
        ProjectSpecs.createSpec(scanner.readSharedSpec(), project, site.catalog()));
    CommandResult result = cluster.submit(command.build());
    if (result.getRefusal().getCode() == Code.PROJECT_UNKNOWN) {
      throw new RefusedException(Code.NOT_FOUND, "project %d is deleted".formatted(projectId));
    }
    requireAccepted(result);
    return switch (project.getLifecycle()) {
      case ARCHIVING -> completeClosing(project, Lifecycle.ARCHIVED);
      case DELETING -> completeClosing(project, Lifecycle.DELETED);
      default -> true;
    };
  }

  /**
   * Each replica confirms a closing in its stream, behind all its writes, so {@code project}
   * reaches {@code target} only when the primary has every acknowledged write.
   */
  private boolean completeClosing(Project project, Lifecycle target) {
    List<RescueNotice> notices;
    try (ProjectHandle handle = cluster.read(project.getId())) {
      if (!handle.view().isClosedEverywhere()) {
        return false;
      }
      notices =
          target == Lifecycle.DELETED
              ? LateWrites.listNotices(handle.view().log(), site.name(), project)
              : List.of();
    }
    notices.forEach(
        notice -> writeCatalog(CatalogCommand.newBuilder().setPutRescueNotice(notice), ""));
    // With this request ID, a delayed concurrent call cannot complete a later closing.
    writeCatalog(
        CatalogCommand.newBuilder()
            .setUpdateProject(
                UpdateProject.newBuilder().setId(project.getId()).setLifecycle(target)),
        "close-%d-%d".formatted(project.getId(), project.getSpecVersion()));
    return true;
  }

  private void writeCatalog(CatalogCommand.Builder command, String requestId) {
    requireAccepted(
        router.execute(
            Command.newBuilder()
                .setProjectId(CATALOG_ID)
                .setRequestId(requestId)
                .setCatalog(command)
                .build()));
  }
}
