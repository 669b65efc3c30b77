package dev.legate.federation.write;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.MembershipCursor;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps every project's list of sites equal to the catalog's. The two are in different shards, so a
 * durable cursor walks the projects in the order of their IDs: it completes a creation that a crash
 * interrupted, and starts over when a site joins, is restored or is retired.
 */
public final class ProjectInitializer {
  private static final SiteMethod<Empty, Empty> INITIALIZE =
      new SiteMethod<>("InitializeProject", Empty.parser(), Empty.parser());

  // The cursor of format 4, under another key, skipped deleted projects.
  private static final String CURSOR_PREFIX = "federation/site-list-cursor/";
  
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
  private static final int PROJECTS_PER_BATCH = 250;
  private static final double RETRIES_PER_SECOND = 0.1;

  private final LocalSite site;
  private final SiteLog cluster;
  private final PeriodicTask worker;
  private final SiteCalls calls;
  private final RateLimiter retryLimiter = RateLimiter.create(RETRIES_PER_SECOND);

  public ProjectInitializer(LocalSite site, SiteLog cluster, Scheduler scheduler, SiteCalls calls) {
    this.site = site;
    this.cluster = cluster;
    this.worker = scheduler.createWorker("apply-site-list", SCAN_INTERVAL, this::advanceCursor);
    this.calls = calls;
    calls.register(INITIALIZE, (_, projectId, _) -> initializeAtPrimary(projectId));
  }

  public void start() {
    cluster.addCatalogListener(worker::signal);
    worker.start();
  }

  public void initializeProject(long projectId) {
    calls.call(site.topology().getPrimary(), projectId, INITIALIZE, Empty.getDefaultInstance());
  }



  /** Returns how many projects may not have the current list of sites. Zero at a replica. */
  public long countOutdatedProjects() {
    Topology topology = site.loadTopology();
    if (!topology.isPrimary()) {
      return 0;
    }
    MembershipCursor cursor = readCursor(topology, getCursorKey());
    return cursor.getFailedProjectIdsCount()
        + site.catalog().streamProjectsById(cursor.getLastProjectId()).count();
  }

  @CanIgnoreReturnValue
  private Empty initializeAtPrimary(long projectId) {
    cluster.syncCatalog();
    site.requireWritable();
    if (projectId != CATALOG_ID
        && (site.catalog().findProject(projectId).isEmpty() || site.isDeleted(projectId))) {
      throw new RefusedException(Code.NOT_FOUND, "project %d does not exist".formatted(projectId));
    }
    JoinSites.Builder sites = site.getJoinSites().toBuilder();
    site.catalog()
        .findProject(projectId)
        .map(Project::getDefaultBranch)
        .ifPresent(sites::setDefaultBranch);
    requireAccepted(cluster.submit(site.newCommand(projectId).setJoinSites(sites).build()));
    return Empty.getDefaultInstance();
  }

  /** Returns whether projects may remain. */
  private boolean advanceCursor() {
    if (!site.isCoordinator() || !site.loadTopology().isPrimary() || !site.isSettled()) {
      return false;
    }
    if (!cluster.catalog().exists()) {
      initializeAtPrimary(CATALOG_ID);
    }
    Topology topology = site.loadTopology();
    String cursorKey = getCursorKey();
    MembershipCursor cursor = readCursor(topology, cursorKey);
    MembershipCursor.Builder next = cursor.toBuilder();
    // Read before the projects, so that any later closing has a higher version.
    long catalogVersion = site.catalog().getVersion();
    List<Project> projects =
        site.catalog()
            .streamProjectsById(cursor.getLastProjectId())
            .limit(PROJECTS_PER_BATCH)
            .toList();
    List<Long> failedIds = cursor.getFailedProjectIdsList();
    if (!projects.isEmpty()) {
      next.setLastProjectId(projects.getLast().getId());
    } else if (!failedIds.isEmpty() && retryLimiter.tryAcquire()) {
      projects =
          failedIds.stream()
              .limit(PROJECTS_PER_BATCH)
              .flatMap(id -> site.catalog().findProject(id).stream())
              .toList();
      next.clearFailedProjectIds()
          .addAllFailedProjectIds(Iterables.skip(failedIds, PROJECTS_PER_BATCH));
    } else {
      return !failedIds.isEmpty();
    }
    List<Command> commands =
        projects.stream()
            .filter(project -> !project.getPurged())
            .flatMap(project ->
                createCommands(project, cursor.getSites(), catalogVersion).stream())
            .toList();
    next.addAllFailedProjectIds(site.evaluateAll(commands));
    site.writeLocal(CATALOG_ID, LocalEntries.putMessage(cursorKey, next.build()));
    return true;
  }



  /** A backup copies the catalog last, so a restored cursor can be ahead of the projects. */
  private String getCursorKey() {
    return CURSOR_PREFIX
        + site.getIncarnation(site.name())
        ;
  }



  /** Returns the stored cursor, or a new one if the sites have changed since it was stored. */
  private MembershipCursor readCursor(Topology topology, String cursorKey) {
    JoinSites sites = topology.toJoinSites();
    MembershipCursor cursor =
        Messages.readLocal(cluster.catalog(), cursorKey, MembershipCursor.parser());
    return cursor.getSites().equals(sites)
        ? cursor
        : MembershipCursor.newBuilder().setSites(sites).build();
  }

  private List<Command> createCommands(
      Project project, JoinSites sites, long catalogVersion) {
    List<Command> commands = new ArrayList<>();
    
    boolean erasable =
        project.getLifecycle() == Project.Lifecycle.DELETING
            || project.getLifecycle() == Project.Lifecycle.DELETED;
    commands.add(
        site.newCommand(project.getId())
            .setJoinSites(
                sites.toBuilder()
                    .setExistingOnly(erasable)
                    .setDefaultBranch(project.getDefaultBranch()))
            .build());
    // After a restore or a rollback, a project and the catalog can each have a closing or a
    // reopening that the other lacks. A stopped catalog can be the older one.
    if (project.getLifecycle() != Project.Lifecycle.DELETED
        && site.getIncarnation(site.name()) > 0
        && (cluster.catalog().log().state().getStreamFault().isEmpty() )) {
      commands.add(
          site.newCommand(project.getId())
              .setLifecycleVersion(catalogVersion)
              .setSetClosed(project.getLifecycle() != Project.Lifecycle.ACTIVE)
              .build());
    }
    return commands;
  }
}
