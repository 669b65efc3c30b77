package dev.legate.server.audit;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Recognizes writes that a site accepted because a revocation had not reached it. */
final class RevokedWrites {
  private RevokedWrites() {}

  /**
   * Returns the revocations of the actor's access that precede {@code record} in time, but that the
   * catalog version which authorized it lacks.
   */
  static List<Revocation> listMissedRevocations(CatalogView catalog, ProjectRecord record) {
    long userId = record.getActor().getUserId();
    Optional<Project> project = catalog.findProject(record.getProjectId());
    if (userId == 0 || project.isEmpty()) {
      return List.of();
    }
    long ownerId = project.get().getOwnerId();
    Set<Long> resourceIds = Set.of(0L, record.getProjectId(), ownerId);
    return Stream.concat(
            Stream.of(userId),
            catalog.listMemberships(userId, ownerId).stream().map(Membership::getTeamId))
        .flatMap(subjectId ->
            catalog.listRevocationsAfter(subjectId, record.getCatalogVersion()).stream())
        .filter(revocation ->
            revocation.getTimeMillis() <= record.getTimeMillis()
                && resourceIds.contains(revocation.getResourceId()))
        .toList();
  }
}
