package dev.legate.server.webhook;

import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.stream.LoggedRecord;
import java.util.Optional;

/**
 * Decides which records of a transferred project cause no events for its organization. A write that
 * a disconnected replica accepts is concurrent with the transfer, and counts from its arrival.
 */
final class ProjectTransfers {
  private ProjectTransfers() {}

  /** Returns whether this site applied {@code logged} before the project's latest transfer. */
  static boolean isAppliedBefore(Project project, LoggedRecord logged) {
    return Math.max(logged.record().getCatalogVersion(), logged.arrival().catalogVersion())
        < project.getTransferVersion();
  }

  /**
   * Returns whether the primary, which knows of every transfer, accepted {@code record} for another
   * owner. A replica can receive such a record after the transfer.
   */
  static boolean belongsToFormerOwner(
      CatalogView catalog, Project project, ProjectView view, ProjectRecord record) {
    return record.getCatalogVersion() < project.getTransferVersion()
        && record.getWriterSite().equals(view.state().getPrimary())
        && catalog.listRevocationsAfter(project.getId(), record.getCatalogVersion()).stream()
            .filter(transfer -> transfer.getFormerOwnerId() != 0)
            .findFirst()
            .filter(transfer -> transfer.getFormerOwnerId() != project.getOwnerId())
            .isPresent();
  }

  /**
   * Returns whether the site that requested the latest transfer had the record. This decides for
   * rebuilt records, which have neither a catalog version nor an arrival.
   */
  static boolean precedesRequest(Project project, RecordId id) {
    return id.sequence() <= project.getTransferSequencesOrDefault(id.getStream(), -1);
  }

  /** Returns the time of the latest transfer, if it was stored without sequence numbers. */
  static Optional<Long> findLegacyTimeMillis(CatalogView catalog, Project project) {
    return catalog.listRevocationsAfter(project.getId(), project.getTransferVersion() - 1).stream()
        .filter(transfer -> transfer.getCatalogVersion() == project.getTransferVersion())
        .filter(_ -> project.getTransferSequencesCount() == 0)
        .findFirst()
        .map(Revocation::getTimeMillis);
  }
}
