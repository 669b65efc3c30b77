package dev.legate.core.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Revocation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Derives roles from one state of the catalog, and checks earlier authorizations against it. */
public record Authorizations(CatalogView catalog) {
  /** Refuses a command of {@code view}'s project if its actor has lost the access that it used. */
  public static void requireUnrevoked(ProjectView view, Actor actor) {
    if (actor.getAuthorization().getRevoked()
        || (view.projectId() == ProjectView.CATALOG_ID
            && new Authorizations(new CatalogView(view)).isRevoked(actor))) {
      throw createRefusal(actor);
    }
    String ruleset = actor.getAuthorization().getUncheckedRuleset();
    if (!ruleset.isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT,
          "the ruleset \"%s\" had not reached your site when it checked this request; try again"
              .formatted(ruleset));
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

  /**
   * Returns the revocations after the catalog version {@code version} that may have reduced a
   * user's access to the project or organization {@code resourceId}.
   */
  public List<Revocation> listLaterRevocations(long userId, long resourceId, long version) {
    Optional<Project> project = catalog.findProject(resourceId);
    List<Revocation> projectRevocations =
        project.isEmpty() ? List.of() : catalog.listRevocationsAfter(resourceId, version);
    Set<Long> resourceIds =
        Sets.newHashSet(0L, resourceId, project.map(Project::getOwnerId).orElse(resourceId));
    projectRevocations.forEach(revocation -> resourceIds.add(revocation.getFormerOwnerId()));
    Predicate<Revocation> concernsResource =
        revocation -> resourceIds.contains(revocation.getResourceId());

    // The user's teams in `version` are among the current ones and those that the user has left.
    Set<Long> subjectIds = new LinkedHashSet<>(List.of(userId));
    catalog.listMemberships(userId).stream()
        .filter(member -> resourceIds.contains(member.getOrganizationId()))
        .forEach(member -> subjectIds.add(member.getTeamId()));
    catalog.listRevocationsAfter(userId, version).stream()
        .filter(concernsResource.and(Revocation::hasTeamId))
        .forEach(revocation -> subjectIds.add(revocation.getTeamId()));
    if (project.isPresent()) {
      subjectIds.add(resourceId);
    }
    return subjectIds.stream()
        .flatMap(subjectId -> catalog.listRevocationsAfter(subjectId, version).stream())
        .filter(concernsResource)
        .toList();
  }

  /**
   * Returns those of {@link #listLaterRevocations} that can be the reason why {@code actor} {@link
   * #isRevoked}.
   */
  public List<Revocation> listPossibleCauses(Actor actor, long resourceId, long version) {
    List<Revocation> revocations = listLaterRevocations(actor.getUserId(), resourceId, version);
    Authorization used = actor.getAuthorization();
    long credentialId = used.getCredentialId();
    Predicate<Revocation> namesCredential =
        revocation -> credentialId != 0 && revocation.getCredentialId() == credentialId;
    // No revocation names a provisional credential, or any credential before format version 7.
    if (credentialId != 0
        && !catalog.credentials().hasCredential(used.getHolderId(), credentialId)
        && revocations.stream().noneMatch(namesCredential)) {
      return revocations;
    }
    boolean lacksRole =
        isRevoked(actor.toBuilder().setAuthorization(used.toBuilder().clearCredentialId()).build());
    return revocations.stream()
        .filter(namesCredential.or(revocation -> lacksRole && revocation.getCredentialId() == 0))
        .toList();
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
