package dev.legate.server.auth;

import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import java.util.Optional;
import java.util.function.Function;

/** Decides who may use a project. Only a denial can cost a round trip. */
public final class Authorizer {
  private final Catalog catalog;
  private final Authenticator authenticator;

  public Authorizer(Catalog catalog, Authenticator authenticator) {
    this.catalog = catalog;
    this.authenticator = authenticator;
  }

  /**
   * Resolves {@code owner/name} for a principal that needs the permission {@code required}.
   *
   * @throws RefusedException {@code NOT_FOUND} if the project does not exist or the principal
   *     cannot read it, with no difference between the two; otherwise {@code FORBIDDEN}
   */
  public ProjectAccess authorize(
      Principal principal, String owner, String name, Permission required) {
    requireSiteReadable();
    return authorizeInAnySiteState(principal, owner, name, required);
  }

  /** Like {@link #authorize}, for a caller that decides itself what a recovering site answers. */
  public ProjectAccess authorizeInAnySiteState(
      Principal principal, String owner, String name, Permission required) {
    Function<CatalogView, Optional<ProjectAccess>> query =
        view ->
            catalog
                .findProject(view, owner, name)
                .flatMap(project -> findAccess(view, principal, project));
    ProjectAccess access =
        catalog
            .findInInstallation(view -> query.apply(view).filter(found -> found.has(required)))
            .or(() -> query.apply(catalog.view()))
            .orElseThrow(() -> describeMissingProject(principal, owner + "/" + name));
    access.require(required);
    return access;
  }

  /**
   * Resolves the project that an earlier request with {@code requestId} changed. After a rename, a
   * transfer or a deletion, the name in the repeated request is unused or belongs to another
   * project.
   *
   * @param includeDeleted whether a deleted project confers the permissions that it had before
   */
  public Optional<ProjectAccess> findRepeatedAccess(
      Principal principal, String requestId, boolean includeDeleted) {
    return catalog
        .findEarlierChange(requestId, CatalogChange.EntityCase.PROJECT)
        .flatMap(change -> catalog.view().findProject(change.getProject().getId()))
        .map(project ->
            includeDeleted && project.getLifecycle() == Project.Lifecycle.DELETED
                ? project.toBuilder().setLifecycle(Project.Lifecycle.DELETING).build()
                : project)
        .flatMap(project -> findAccess(catalog.view(), principal, project));
  }

  /** Returns the access of a principal that can read the project, from this node's copy. */
  public Optional<ProjectAccess> findAccess(Principal principal, long projectId) {
    CatalogView view = catalog.view();
    return view.findProject(projectId).flatMap(project -> findAccess(view, principal, project));
  }

  /** Refuses while the site has only the refs and permissions of its backup. */
  public void requireSiteReadable() {
    catalog.requireSiteReadable();
  }

  /** Returns the permission of a user who is not the caller, such as a reviewer. */
  public Permission getPermission(Account user, Project project) {
    return new ProjectPermissions(catalog.view()).getPermission(user, project);
  }

  /** Returns a check that the credential of {@code principal} is still valid. */
  public Revalidator createRevalidator(Principal principal) {
    return new Revalidator(() -> requireCurrent(principal));
  }

  /** Returns a check that the credential and the permission of {@code access} are still valid. */
  public Revalidator createRevalidator(ProjectAccess access) {
    return new Revalidator(() -> {
      requireCurrent(access.principal());
      if (findAccess(access.principal(), access.projectId())
          .filter(current -> current.has(access.permission()))
          .isEmpty()) {
        throw createRevocationRefusal();
      }
    });
  }

  private void requireCurrent(Principal principal) {
    if (authenticator
        .authenticateCredential(principal.credential())
        .filter(current -> current.id() == principal.id())
        .filter(current -> current.isSiteAdmin() || !principal.isSiteAdmin())
        .isEmpty()) {
      throw createRevocationRefusal();
    }
  }

  private static RefusedException createRevocationRefusal() {
    return new RefusedException(Code.FORBIDDEN, "access expired or was revoked during the request");
  }

  private static Optional<ProjectAccess> findAccess(
      CatalogView view, Principal principal, Project project) {
    Permission permission = new ProjectPermissions(view).getPermission(principal, project);
    return permission == Permission.NONE
        ? Optional.empty()
        : Optional.of(new ProjectAccess(project, principal, permission, view.getVersion()));
  }

  /** Tells the author of a push that arrived during the project's deletion where it is. */
  private RefusedException describeMissingProject(Principal principal, String fullName) {
    CatalogView view = catalog.view();
    boolean hasNotice =
        view.listRescueNotices(principal.id()).stream()
            .map(notice -> view.requireProject(notice.getProjectId()))
            .filter(project -> project.getLifecycle() == Project.Lifecycle.DELETED)
            .anyMatch(project -> CatalogNames.formatFullName(project).equalsIgnoreCase(fullName));
    return new RefusedException(
        Code.NOT_FOUND,
        "Repository not found"
            + (hasNotice
                ? ": it was deleted with changes of yours, which your dashboard lists"
                : ""));
  }
}
