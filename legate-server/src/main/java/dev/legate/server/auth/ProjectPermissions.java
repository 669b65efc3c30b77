package dev.legate.server.auth;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.proto.Credential;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The rules that derive permissions from one state of the catalog. */
public final class ProjectPermissions {
  private final CatalogView catalog;

  public ProjectPermissions(CatalogView catalog) {
    this.catalog = catalog;
  }

  /** Returns what {@code principal} may do, within the scopes of its credential. */
  public Permission getPermission(Principal principal, Project project) {
    if (project.getLifecycle() == Project.Lifecycle.DELETED
        || !principal.scopes().contains(TokenScope.READ_REPO)) {
      return Permission.NONE;
    }
    Permission permission;
    if (principal.isDeployKey()) {
      permission =
          principal.user().getProjectId() == project.getId() ? Permission.WRITE : Permission.NONE;
    } else {
      permission =
          principal.isSiteAdmin() ? Permission.ADMIN : getUserPermission(principal.id(), project);
    }
    return principal.scopes().contains(TokenScope.REPO)
        ? permission
        : Comparators.min(permission, Permission.READ);
  }

  /** Returns what {@code user} may do with a credential of all scopes. */
  public Permission getPermission(Account user, Project project) {
    if (user.getSuspended() || user.getType() != Account.Type.USER) {
      return Permission.NONE;
    }
    return getPermission(
        new Principal(user, TokenScope.ALL, Credential.getDefaultInstance()), project);
  }

  /**
   * Streams the projects that {@code principal} can read, by owner and name. It merges index
   * ranges, so the cost follows the user's grants and the consumed length, not the size of the
   * catalog.
   */
  public Stream<Project> streamReadableProjects(Principal principal) {
    return mergeReadableProjects(principal, Optional.empty());
  }

  /** Like {@link #streamReadableProjects(Principal)}, for the projects of one owner. */
  public Stream<Project> streamReadableProjects(Principal principal, Account owner) {
    return mergeReadableProjects(principal, Optional.of(owner));
  }

  private Stream<Project> mergeReadableProjects(Principal principal, Optional<Account> owner) {
    if (!principal.scopes().contains(TokenScope.READ_REPO)) {
      return Stream.empty();
    }
    if (principal.isSiteAdmin()) {
      return owner
          .map(Account::getLogin)
          .map(catalog::streamProjects)
          .orElseGet(catalog::streamProjects);
    }
    List<Membership> memberships =
        owner
            .map(account -> catalog.listMemberships(principal.id(), account.getId()))
            .orElseGet(() -> catalog.listMemberships(principal.id()));
    List<Stream<Project>> sources = new ArrayList<>();
    sources.add(
        owner
            .map(Account::getLogin)
            .map(catalog::streamInternalProjects)
            .orElseGet(catalog::streamInternalProjects));
    sources.add(catalog.streamProjects(principal.login()));
    sources.add(catalog.streamGrantedProjects(principal.id()));
    for (Membership membership : memberships) {
      if (membership.getTeamId() != 0) {
        sources.add(catalog.streamGrantedProjects(membership.getTeamId()));
      } else if (getOrganizationPermission(membership) != Permission.NONE) {
        sources.add(
            catalog.streamProjects(
                catalog.requireAccount(membership.getOrganizationId()).getLogin()));
      }
    }
    List<Iterator<Project>> iterators = sources.stream().map(Stream::iterator).toList();
    Set<Long> seenIds = new HashSet<>();
    return Streams.stream(Iterators.mergeSorted(iterators, CatalogNames.PROJECT_ORDER))
        .filter(project -> owner.isEmpty() || project.getOwnerId() == owner.get().getId())
        .filter(project -> seenIds.add(project.getId()));
  }

  /** Streams the users who have access through ownership, a grant, a team or the organization. */
  public Stream<Account> streamCollaborators(Project project) {
    Stream<Long> members =
        catalog
            .streamMembers(project.getOwnerId(), 0)
            .filter(member -> getOrganizationPermission(member) != Permission.NONE)
            .map(Membership::getUserId);
    Stream<Long> grantees =
        catalog.listGrantsInProject(project.getId()).stream()
            .map(Grant::getGranteeId)
            .flatMap(id ->
                catalog.findTeam(id).isPresent()
                    ? catalog.streamMembers(project.getOwnerId(), id).map(Membership::getUserId)
                    : Stream.of(id));
    return Streams.concat(Stream.of(project.getOwnerId()), members, grantees)
        .distinct()
        .map(catalog::requireAccount)
        .filter(account -> account.getType() == Account.Type.USER && !account.getSuspended());
  }

  private Permission getUserPermission(long userId, Project project) {
    return Permission.fromRole(new Authorizations(catalog).getProjectRole(userId, project));
  }

  private Permission getOrganizationPermission(Membership membership) {
    return Permission.fromRole(new Authorizations(catalog).getOrganizationRole(membership));
  }
}
