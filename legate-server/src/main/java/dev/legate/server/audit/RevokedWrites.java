package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;

import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.rescue.RescueMarkers;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.LogView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Recognizes writes that a site accepted because a revocation had not reached it. */
public final class RevokedWrites {
  private record Authorization(long userId, long resourceId, long catalogVersion) {}

  private final CatalogView catalog;
  private final ConcurrentWrites concurrentWrites;
  private final Map<Authorization, List<Revocation>> laterRevocations = new HashMap<>();

  /** Creates a checker for one scan of a project's records. It caches what it reads. */
  RevokedWrites(CatalogView catalog, ConcurrentWrites concurrentWrites) {
    this.concurrentWrites = concurrentWrites;
    this.catalog = catalog;
  }

  /**
   * Returns false only if {@code log} has the record {@code sequence} of {@code origin}, and that
   * record missed no revocation of its actor's access.
   */
  public static boolean mayHaveMissedRevocation(
      ProjectView catalog, LogView log, String origin, long sequence) {
    var checker = new RevokedWrites(new CatalogView(catalog), new ConcurrentWrites(catalog));
    return log.findIndexEntry(origin, sequence)
        .flatMap(entry -> log.find(entry.getPosition()))
        .filter(
            logged -> checker.listMissedRevocations(logged.record(), logged.arrival()).isEmpty())
        .isEmpty();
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
                record.getActor().getUserId(),
                getResourceId(record),
                RescueMarkers.getAuthorizingVersion(record)),
            this::listLaterRevocations)
        .stream()
        // Only a rescue names a version that has the revocation. Clocks only add flags: for the
        // primary's own records, and across formats and terms.
        .filter(revocation ->
            revocation.getCatalogVersion() <= record.getCatalogVersion()
                || revocation.getTimeMillis() <= record.getTimeMillis()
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

  private List<Revocation> listLaterRevocations(Authorization used) {
    // The primary checks every change of the catalog itself against all revocations.
    return used.userId() == 0 || used.resourceId() == CATALOG_ID
        ? List.of()
        : new Authorizations(catalog)
            .listLaterRevocations(used.userId(), used.resourceId(), used.catalogVersion());
  }
}
