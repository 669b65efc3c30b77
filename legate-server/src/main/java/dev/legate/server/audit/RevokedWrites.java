package dev.legate.server.audit;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectPermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Recognizes writes that a site accepted because a revocation had not reached it. */
final class RevokedWrites {
  private record Authorization(long userId, long catalogVersion) {}

  private final CatalogView catalog;
  private final long projectId;
  private final Map<Authorization, List<Revocation>> laterRevocations = new HashMap<>();

  /** Creates a checker for one scan of a project's records. It caches what it reads. */
  RevokedWrites(CatalogView catalog, long projectId) {
    this.catalog = catalog;
    this.projectId = projectId;
  }

  /**
   * Returns the revocations of the actor's access that precede {@code record} in time, but that the
   * catalog version which authorized it lacks.
   */
  List<Revocation> listMissedRevocations(ProjectRecord record) {
    return laterRevocations
        .computeIfAbsent(
            new Authorization(record.getActor().getUserId(), record.getCatalogVersion()),
            this::listLaterRevocations)
        .stream()
        .filter(revocation -> revocation.getTimeMillis() <= record.getTimeMillis())
        .toList();
  }

  private List<Revocation> listLaterRevocations(Authorization authorization) {
    long userId = authorization.userId();
    Optional<Project> project = catalog.findProject(projectId);
    if (userId == 0 || project.isEmpty()) {
      return List.of();
    }
    long ownerId = project.get().getOwnerId();
    Set<Long> resourceIds = Set.of(0L, projectId, ownerId);
    List<Long> subjectIds = new ArrayList<>(List.of(userId));
    catalog.listMemberships(userId, ownerId).forEach(member -> subjectIds.add(member.getTeamId()));
    ProjectPermissions permissions = new ProjectPermissions(catalog);
    if (catalog
        .findAccount(userId)
        .filter(
            user -> permissions.getPermission(user, project.get()).compareTo(Permission.WRITE) < 0)
        .isPresent()) {
      subjectIds.add(projectId);
    }
    return subjectIds.stream()
        .flatMap(subjectId ->
            catalog.listRevocationsAfter(subjectId, authorization.catalogVersion()).stream())
        .filter(revocation -> resourceIds.contains(revocation.getResourceId()))
        .toList();
  }
}
