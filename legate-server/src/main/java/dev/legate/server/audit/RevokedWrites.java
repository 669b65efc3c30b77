package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Sets;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.stream.ArrivalStamp;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Recognizes writes that a site accepted because a revocation had not reached it. */
final class RevokedWrites {
  private record Authorization(long userId, long resourceId, long catalogVersion) {}

  private final CatalogView catalog;
  private final ConcurrentWrites concurrentWrites;
  private final Map<Authorization, List<Revocation>> laterRevocations = new HashMap<>();

  /** Creates a checker for one scan of a project's records. It caches what it reads. */
  RevokedWrites(CatalogView catalog, ConcurrentWrites concurrentWrites) {
    this.concurrentWrites = concurrentWrites;
    this.catalog = catalog;
  }

  /** Returns the project that {@code record} changes or, for a setting, its project or account. */
  static long getResourceId(ProjectRecord record) {
    return record.getProjectId() != CATALOG_ID
        ? record.getProjectId()
        : record.getChangesList().stream()
            .filter(Change::hasSetting)
            .findFirst()
            .map(change -> SiteSettings.getEntityId(change.getSetting()))
            .orElse(CATALOG_ID);
  }

  /**
   * Returns the revocations of the actor's access that are concurrent with {@code record}: neither
   * site knew of the other's write. {@code arrival} is that of the record's log entry.
   */
  List<Revocation> listMissedRevocations(ProjectRecord record, ArrivalStamp arrival) {
    // A draft is private, and changes nothing for others.
    if (record.getChangesCount() == 1 && record.getChanges(0).hasDraft()) {
      return List.of();
    }
    return laterRevocations
        .computeIfAbsent(
            new Authorization(
                record.getActor().getUserId(), getResourceId(record), record.getCatalogVersion()),
            this::listLaterRevocations)
        .stream()
        // Clocks only add flags: for the primary's own records, and those of earlier formats.
        .filter(revocation ->
            revocation.getTimeMillis() <= record.getTimeMillis()
                || concurrentWrites.isUnknownAtRevocation(record, arrival, revocation))
        .filter(revocation ->
            !revocation.getReason().equals("visibility_reduced") || mayRelyOnVisibility(record))
        .toList();
  }

  /**
   * Visibility confers only read access, with which nobody administers a project or changes a ref.
   */
  private static boolean mayRelyOnVisibility(ProjectRecord record) {
    return !record.getActor().getAdmin()
        && record.getChangesList().stream().noneMatch(Change::hasRef);
  }

  private List<Revocation> listLaterRevocations(Authorization authorization) {
    long userId = authorization.userId();
    long resourceId = authorization.resourceId();
    long version = authorization.catalogVersion();
    // The primary checks every change of the catalog itself against all revocations.
    if (userId == 0 || resourceId == CATALOG_ID) {
      return List.of();
    }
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
}
