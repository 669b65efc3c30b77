package dev.legate.server.catalog;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.UpdateProject;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.auth.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Completes archiving and deletion. Each replica confirms the close request in its stream, behind
 * all its writes, so a project is closed only when every acknowledged write has reached the
 * primary.
 */
final class ProjectCloser {
  private static final Logger logger = LoggerFactory.getLogger(ProjectCloser.class);

  private static final SiteMethod<Empty, BoolValue> ADVANCE_CLOSING =
      new SiteMethod<>("catalog.advanceClosing", Empty.parser(), BoolValue.parser());
  
  private static final Duration AWAIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private record ProjectVersion(Project project, long catalogVersion) {}

  private final Catalog catalog;
  private final SiteCluster cluster;
  private final Federation federation;
  private final Set<Long> delayedProjectIds = ConcurrentHashMap.newKeySet();

  ProjectCloser(Catalog catalog, SiteCluster cluster, Federation federation) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.federation = federation;
    federation.register(
        ADVANCE_CLOSING, (_, projectId, _) -> BoolValue.of(advanceClosing(projectId)));
    
  }

  /** Returns the project once it is closed, or as it is if a site does not confirm promptly. */
  Project awaitClosed(Project project) {
    Deadline deadline = Deadline.after(AWAIT_TIMEOUT);
    while (!requestAdvance(project)
        && federation.sites().stream().allMatch(federation::isConnected)
        && !deadline.isExpired()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return catalog.syncView().requireProject(project.getId());
  }

  /** Closes a deleted project, which is open in a backup that overlapped its deletion. */
  void closeDeletedProject(long projectId) {
    var _ =
        federation.call(
            federation.primary(), projectId, ADVANCE_CLOSING, Empty.getDefaultInstance());
  }

  /** Reopens the project of {@code command}, unless it was archived or deleted again. */
  CommandResult reopenProject(Command.Builder command) {
    ProjectVersion current = readProject(command.getProjectId());
    return current.project().getLifecycle() == Project.Lifecycle.ACTIVE
        ? federation.execute(
            command.setLifecycleVersion(current.catalogVersion()).setSetClosed(false).build())
        : CommandResult.getDefaultInstance();
  }

  /** The catalog is not a snapshot, so this reads until its version is stable. */
  private ProjectVersion readProject(long projectId) {
    CatalogView view = catalog.syncView();
    while (true) {
      long version = view.getVersion();
      Project project = view.requireProject(projectId);
      if (view.getVersion() == version) {
        return new ProjectVersion(project, version);
      }
    }
  }

  /** Continues the closings that a cut, a crash or a restore has interrupted. */
  void resumeClosings() {
    for (Project project : catalog.view().listClosingProjects()) {
      if (federation.isPrimary()) {
        requestAdvance(project);
      }
    }
  }





  @CanIgnoreReturnValue
  private boolean requestAdvance(Project project) {
    try {
      BoolValue finished =
          federation.call(
              federation.primary(), project.getId(), ADVANCE_CLOSING, Empty.getDefaultInstance());
      delayedProjectIds.remove(project.getId());
      return finished.getValue();
    } catch (RefusedException | OutcomeUnknownException e) {
      logger
          .atLevel(delayedProjectIds.add(project.getId()) ? Level.WARN : Level.DEBUG)
          .log("Closing is delayed: projectId={}, cause={}", project.getId(), e.getMessage());
      return false;
    }
  }

  /**
   * Runs at the primary, on a node that holds the project. Returns whether nothing is left to do.
   */
  private boolean advanceClosing(long projectId) {
    ProjectVersion current = readProject(projectId);
    Project project = current.project();
    if (project.getLifecycle() == Project.Lifecycle.DELETED && !project.getPurged()) {
      closeIfOpen(current);
    }
    boolean deleting = project.getLifecycle() == Project.Lifecycle.DELETING;
    if (!deleting && project.getLifecycle() != Project.Lifecycle.ARCHIVING) {
      return true;
    }
    // With this ID, a delayed concurrent call cannot close a project that was reopened meanwhile.
    String requestId = "close-%d-%d".formatted(projectId, project.getUpdatedAtMillis());
    requireAccepted(
        federation.execute(
            Command.newBuilder()
                .setProjectId(projectId)
                .setRequestId(requestId)
                .setLifecycleVersion(current.catalogVersion())
                .setSetClosed(true)
                .build()));
    List<RescueNotice> notices;
    try (ProjectHandle handle = cluster.read(projectId)) {
      if (!handle.view().isClosedEverywhere()) {
        return false;
      }
      notices =
          deleting
              ? LateWrites.listNotices(
                  handle.view().log(), cluster.site(), project.getUpdatedAtMillis())
              : List.of();
    }
    for (RescueNotice notice : notices) {
      catalog.execute(
          Actor.getDefaultInstance(), CatalogCommand.newBuilder().setPutRescueNotice(notice), "");
    }
    UpdateProject.Builder update =
        UpdateProject.newBuilder()
            .setId(projectId)
            .setLifecycle(deleting ? Project.Lifecycle.DELETED : Project.Lifecycle.ARCHIVED);
    catalog.execute(
        Actor.getDefaultInstance(),
        CatalogCommand.newBuilder().setUpdateProject(update),
        requestId);
    return true;
  }

  private void closeIfOpen(ProjectVersion current) {
    long projectId = current.project().getId();
    if (cluster.read(projectId, view -> view.exists() && !view.isClosed())) {
      requireAccepted(
          federation.execute(
              Command.newBuilder()
                  .setProjectId(projectId)
                  .setLifecycleVersion(current.catalogVersion())
                  .setSetClosed(true)
                  .build()));
    }
  }
}
