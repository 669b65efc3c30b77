package dev.legate.server.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.FormerName;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Label;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateProject;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.ruleset.RulesetService;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Projects, their settings and their grants. */
public final class ProjectService {
  private static final Logger logger = LoggerFactory.getLogger(ProjectService.class);
  private static final Duration CLOSING_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A request about a project's catalog entry can run on a node that does not hold the project. */
  private static final SiteMethod<Empty, VersionVector> READ_APPLIED =
      new SiteMethod<>("ReadApplied", Empty.parser(), VersionVector.parser());

  private final Catalog catalog;
  private final Federation federation;
  private final DefaultBranches defaultBranches;

  /** A direct grant. {@code name} is a user's login or a team's slug. */
  public record Member(long id, String name, boolean team, Permission permission) {}

  ProjectService(
      Catalog catalog, SiteLog cluster, Federation federation, DefaultBranches defaultBranches) {
    this.catalog = catalog;
    this.federation = federation;
    this.defaultBranches = defaultBranches;
    federation.register(
        READ_APPLIED,
        (_, projectId, _) -> cluster.read(projectId, view -> view.log().getApplied()));
  }

  /** Creates a project from the owner login, name, description, visibility and default branch. */
  public ProjectAccess createProject(Principal caller, Project settings, String requestId) {
    Account owner = requireCreationRight(caller, settings.getOwnerLogin());
    if (!settings.getDefaultBranch().isEmpty()) {
      defaultBranches.checkInitialName(settings.getDefaultBranch());
    }
    CatalogView view = catalog.syncView();
    boolean reusesName =
        view.isFormerName(owner.getLogin(), settings.getName())
            || view.findProject(owner.getLogin(), settings.getName()).isPresent();
    long id =
        catalog.execute(
            addCreationRight(caller.toActor(), owner),
            CatalogCommand.newBuilder()
                .setCreateProject(settings.toBuilder().setOwnerId(owner.getId())),
            requestId);
    try {
      federation.reconcileProject(id);
      if (reusesName) {
        // A rename at another site has expired no copy at this one.
        catalog.expireOlderCopies();
      }
      Project project =
          catalog
              .findInSite(copy -> copy.findProject(id))
              .orElseGet(() -> catalog.view().requireProject(id));
      return new ProjectAccess(project, caller, Permission.ADMIN, catalog.view().getVersion());
    } catch (RefusedException e) {
      // A refusal promises that nothing happened, but the project is in the catalog by now.
      throw new OutcomeUnknownException(
          "the project was created, but is not ready: " + e.getMessage(), e);
    }
  }

  /** Streams the projects that {@code caller} can read, by owner and name. */
  public Stream<Project> streamProjects(Principal caller) {
    return new ProjectPermissions(catalog.syncView()).streamReadableProjects(caller);
  }

  /** Streams the projects of one owner that {@code caller} can read, by name. */
  public Stream<Project> streamProjects(Principal caller, Account owner) {
    return new ProjectPermissions(catalog.syncView()).streamReadableProjects(caller, owner);
  }

  /** Changes the name, description, visibility, default branch or topics. */
  @CanIgnoreReturnValue
  public Project updateProject(
      ProjectAccess access, UpdateProject.Builder update, String requestId) {
    return executeUpdate(access, update.clearOwnerId().clearLifecycle(), requestId);
  }

  /** Like {@link #updateProject}, but replaces only the values that {@code expected} has. */
  public Project editProject(
      ProjectAccess access, Project expected, UpdateProject.Builder update, String requestId) {
    CatalogCommand.Builder command =
        CatalogCommand.newBuilder().setUpdateProject(update.clearOwnerId().clearLifecycle());
    command.addExpectedBuilder().setProject(expected);
    return executeUpdate(access, access.toCatalogActor(), command, requestId);
  }

  /** Unlike the other settings, labels need only a writer. */
  public Project putLabel(ProjectAccess access, Label label, boolean isNew, String requestId) {
    access.require(Permission.WRITE);
    CatalogCommand.Builder command = CatalogCommand.newBuilder();
    command
        .getUpdateProjectBuilder()
        .setId(access.projectId())
        .setLabel(label)
        .setCreatesLabel(isNew);
    catalog.execute(access.toCatalogActor(), command, requestId);
    return catalog.syncView().requireProject(access.projectId());
  }

  public List<FormerName> listFormerNames(ProjectAccess access) {
    return catalog.syncView().listFormerNames(access.projectId());
  }

  /** Lets another project take a former name, which then no longer leads to this project. */
  public void releaseFormerName(
      ProjectAccess access, String ownerLogin, String name, String requestId) {
    access.require(Permission.ADMIN);
    CatalogCommand.Builder command = CatalogCommand.newBuilder();
    command
        .getReleaseFormerNameBuilder()
        .setProjectId(access.projectId())
        .setOwnerLogin(ownerLogin)
        .setName(name);
    catalog.execute(access.toCatalogActor(), command, requestId);
  }

  /** Moves a project to an owner for which the caller could create one. Teams lose their grants. */
  public Project transferProject(ProjectAccess access, String ownerLogin, String requestId) {
    Account owner = requireCreationRight(access.principal(), ownerLogin);
    UpdateProject.Builder update = UpdateProject.newBuilder().setOwnerId(owner.getId());
    VersionVector applied =
        federation.call(
            federation.site(), access.projectId(), READ_APPLIED, Empty.getDefaultInstance());
    update.putAllTransferSequences(
        VersionVectors.getOtherSequences(applied, /* excludedStream= */ ""));
    return executeUpdate(
        access,
        addCreationRight(access.toCatalogActor(), owner),
        CatalogCommand.newBuilder().setUpdateProject(update),
        requestId);
  }

  /**
   * Applies {@code update} together with the request to archive or unarchive. The project stays
   * {@code ARCHIVING} until every site has stopped writing.
   */
  @CanIgnoreReturnValue
  public Project setArchived(
      ProjectAccess access, boolean archived, UpdateProject.Builder update, String requestId) {
    update.clearOwnerId();
    if (archived) {
      return access.project().getLifecycle() == Project.Lifecycle.ARCHIVED
          ? updateProject(access, update, requestId)
          : awaitReconciliation(
              executeUpdate(access, update.setLifecycle(Project.Lifecycle.ARCHIVING), requestId));
    }
    Project project =
        executeUpdate(access, update.setLifecycle(Project.Lifecycle.ACTIVE), requestId);
    try {
      federation.reconcileProject(project.getId());
    } catch (RefusedException e) {
      throw new OutcomeUnknownException(
          "the project was unarchived, but is not writable yet: " + e.getMessage(), e);
    }
    return project;
  }

  /** Returns the project, which stays {@code DELETING} until every site has stopped writing. */
  @CanIgnoreReturnValue
  public Project deleteProject(ProjectAccess access, String requestId) {
    Project project =
        awaitReconciliation(setLifecycle(access, Project.Lifecycle.DELETING, requestId));
    catalog.expireOlderCopies();
    return project;
  }

  public Stream<Project> streamDeletedProjects(Principal caller) {
    caller.requireSiteAdmin();
    return catalog.syncView().streamDeletedProjects().filter(project -> !project.getPurged());
  }

  /** Brings a deleted project back as an archived one. */
  public Project restoreProject(Principal caller, long projectId, String requestId) {
    caller.requireSiteAdmin();
    Project project = catalog.syncView().requireProject(projectId);
    if (project.getLifecycle() != Project.Lifecycle.DELETED) {
      throw new RefusedException(Code.CONFLICT, "project %d is not deleted".formatted(projectId));
    }
    return awaitReconciliation(
        setLifecycle(
            new ProjectAccess(project, caller, Permission.ADMIN, catalog.view().getVersion()),
            Project.Lifecycle.ARCHIVED,
            requestId));
  }

  public List<Member> listMembers(ProjectAccess access) {
    CatalogView view = catalog.syncView();
    return view.listGrantsInProject(access.projectId()).stream()
        .map(grant -> describeGrant(view, grant))
        .toList();
  }

  /** Sets the grant of a user or a team. {@link Permission#NONE} removes it. */
  public void setPermission(
      ProjectAccess access, long granteeId, Permission permission, String requestId) {
    catalog.execute(
        access.toCatalogActor(), createGrantCommand(access, granteeId, permission), requestId);
  }

  /** Like {@link #setPermission}, but replaces only the permission {@code expected}. */
  public void replacePermission(
      ProjectAccess access,
      long granteeId,
      Permission expected,
      Permission permission,
      String requestId) {
    CatalogCommand.Builder command = createGrantCommand(access, granteeId, permission);
    command
        .addExpectedBuilder()
        .setGrant(command.getPutGrant().toBuilder().setRole(expected.toRole()));
    catalog.execute(access.toCatalogActor(), command, requestId);
  }

  private static CatalogCommand.Builder createGrantCommand(
      ProjectAccess access, long granteeId, Permission permission) {
    access.require(Permission.ADMIN);
    return CatalogCommand.newBuilder()
        .setPutGrant(
            Grant.newBuilder()
                .setProjectId(access.projectId())
                .setGranteeId(granteeId)
                .setRole(permission.toRole()));
  }

  /** Returns the project once it is closed, or as it is if a site does not confirm promptly. */
  private Project awaitReconciliation(Project project) {
    Deadline deadline = Deadline.after(CLOSING_TIMEOUT);
    while (!tryReconcile(project)
        && catalog.view().subscriptions().listWriters(project).stream()
            .allMatch(federation::isConnected)
        && !deadline.isExpired()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    catalog.syncAllNodes();
    return catalog.syncView().requireProject(project.getId());
  }

  private boolean tryReconcile(Project project) {
    try {
      return federation.reconcileProject(project.getId());
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.debug("Reconciliation continues in the background: projectId={}", project.getId(), e);
      return false;
    }
  }

  private static Member describeGrant(CatalogView view, Grant grant) {
    long id = grant.getGranteeId();
    Optional<Team> team = view.findTeam(id);
    String name = team.map(Team::getSlug).orElseGet(() -> view.requireAccount(id).getLogin());
    return new Member(id, name, team.isPresent(), Permission.fromRole(grant.getRole()));
  }

  private Project setLifecycle(
      ProjectAccess access, Project.Lifecycle lifecycle, String requestId) {
    return executeUpdate(access, UpdateProject.newBuilder().setLifecycle(lifecycle), requestId);
  }

  private Project executeUpdate(
      ProjectAccess access, UpdateProject.Builder update, String requestId) {
    return executeUpdate(
        access,
        access.toCatalogActor(),
        CatalogCommand.newBuilder().setUpdateProject(update),
        requestId);
  }

  private Project executeUpdate(
      ProjectAccess access, Actor actor, CatalogCommand.Builder command, String requestId) {
    access.require(Permission.ADMIN);
    command.getUpdateProjectBuilder().setId(access.projectId());
    RulesetService.requireUpdateAllowed(catalog.syncView(), access, command.getUpdateProject());
    // A change of the default branch brings this site's catalog up to date before the write.
    catalog.addReplicaExpectation(command);
    defaultBranches.executeUpdate(access, actor, command, requestId);
    return catalog.syncView().requireProject(access.projectId());
  }

  /** Adds the membership on which {@link #requireCreationRight} relied. */
  private static Actor addCreationRight(Actor actor, Account owner) {
    Actor.Builder creator = actor.toBuilder();
    if (owner.getId() != actor.getUserId()) {
      creator.getAuthorizationBuilder().setOrganizationId(owner.getId());
    }
    return creator.build();
  }

  private Account requireCreationRight(Principal caller, String ownerLogin) {
    caller.requireScope(TokenScope.REPO);
    return catalog
        .findInSite(view ->
            view.findAccount(ownerLogin)
                .filter(owner ->
                    owner.getId() == caller.id()
                        || caller.isSiteAdmin()
                        || view.findMembership(caller.id(), owner.getId(), 0).isPresent()))
        .orElseThrow(() ->
            new RefusedException(
                Code.FORBIDDEN,
                "%s cannot create projects for %s"
                    .formatted(
                        caller.login(), catalog.view().requireAccount(ownerLogin).getLogin())));
  }
}
