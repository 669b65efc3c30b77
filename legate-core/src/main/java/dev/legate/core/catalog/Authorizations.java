package dev.legate.core.catalog;

import com.google.common.collect.Comparators;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;

/** Derives roles from one state of the catalog, and checks earlier authorizations against it. */
public record Authorizations(CatalogView catalog) {
  /** Refuses a command of {@code view}'s project if its actor has lost the access that it used. */
  public static void requireUnrevoked(ProjectView view, Actor actor) {
    if (actor.getAuthorization().getRevoked()
        || (view.projectId() == ProjectView.CATALOG_ID
            && new Authorizations(new CatalogView(view)).isRevoked(actor))) {
      throw createRefusal(actor);
    }
  }

  public static RefusedException createRefusal(Actor actor) {
    return new RefusedException(
        Code.FORBIDDEN,
        "the credential or a permission of %s has been revoked".formatted(actor.getLogin()));
  }

  /** The catalog must not be older than the one that authorized {@code actor}. */
  public boolean isRevoked(Actor actor) {
    Authorization used = actor.getAuthorization();
    long userId = actor.getUserId();
    return catalog.credentials().isIdentityRevoked(actor)
        || (!used.getSiteAdmin()
            && (!hasProjectRole(userId, used) || !hasMembership(userId, used)));
  }

  /** Returns the role of a user who does not act as a site administrator. */
  public Grant.Role getProjectRole(long userId, Project project) {
    if (project.getOwnerId() == userId) {
      return Grant.Role.ADMIN;
    }
    Grant.Role role = catalog.getGrantedRole(project.getId(), userId);
    for (Membership membership : catalog.listMemberships(userId, project.getOwnerId())) {
      Grant.Role conferred =
          membership.getTeamId() == 0
              ? getOrganizationRole(membership)
              : catalog.getGrantedRole(project.getId(), membership.getTeamId());
      role = Comparators.max(role, conferred);
    }
    return project.getVisibility() == Project.Visibility.INTERNAL
        ? Comparators.max(role, Grant.Role.READ)
        : role;
  }

  /** Returns the role that a membership of an organization confers in all of its projects. */
  public Grant.Role getOrganizationRole(Membership membership) {
    return membership.getAdmin()
        ? Grant.Role.ADMIN
        : catalog.requireAccount(membership.getOrganizationId()).getMemberRole();
  }

  private boolean hasProjectRole(long userId, Authorization used) {
    // A deploy key has its role for as long as it exists.
    return used.getProjectId() == 0
        || used.getProjectId() == used.getHolderId()
        || catalog
            .findProject(used.getProjectId())
            .filter(project -> getProjectRole(userId, project).getNumber() >= used.getRoleValue())
            .isPresent();
  }

  private boolean hasMembership(long userId, Authorization used) {
    return used.getOrganizationId() == 0
        || catalog
            .findMembership(userId, used.getOrganizationId(), 0)
            .filter(membership -> membership.getAdmin() || !used.getOrganizationOwner())
            .isPresent();
  }
}
