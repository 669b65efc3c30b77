package dev.legate.server.audit;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.Streams;
import java.util.Optional;

/**
 * Decides, without a clock, whether the primary still lacked a record when it revoked access. Only
 * the primary's log shows that, so it publishes the first such sequence number of each stream as a
 * setting of the catalog.
 */
final class ConcurrentWrites {
  /** The first part of the settings' keys. */
  static final String FEATURE = "revocation-bound";

  private final ProjectView catalog;

  ConcurrentWrites(ProjectView catalog) {
    this.catalog = catalog;
  }

  boolean isUnknownAtRevocation(ProjectRecord record, ArrivalStamp arrival, Revocation revocation) {
    return isDeliveredAfter(record, arrival, revocation) || isPublished(record, revocation);
  }

  /** Returns the setting that other sites need to agree with {@link #isUnknownAtRevocation}. */
  Optional<LocalMutation> planPublication(
      ProjectRecord record, ArrivalStamp arrival, Revocation revocation) {
    return isDeliveredAfter(record, arrival, revocation) && !isPublished(record, revocation)
        ? Optional.of(
            LocalEntries.putValue(
                    formatKey(record, revocation), LocalEntries.encodeCounter(record.getSequence()))
                .setExpectedValue(ByteString.EMPTY)
                .build())
        : Optional.empty();
  }

  /**
   * An arrival orders a record only against the revocations of this primary's own term. An earlier
   * primary can have had the record long before, and a site's own records precede its later ones.
   */
  private boolean isDeliveredAfter(
      ProjectRecord record, ArrivalStamp arrival, Revocation revocation) {
    String site = catalog.site();
    return catalog.isPrimary()
        && arrival.catalogVersion() >= revocation.getCatalogVersion()
        && revocation.getCatalogVersion() > catalog.state().getHandover().getVersion()
        && !record.getOrigin().equals(site)
        && Streams.getName(site, revocation.getCatalogVersion())
            .equals(Streams.getName(site, new CatalogView(catalog).getVersion()));
  }

  private boolean isPublished(ProjectRecord record, Revocation revocation) {
    return new SiteSettings(catalog)
        .listAtAllSites(formatKey(record, revocation)).stream()
            .anyMatch(first -> Long.parseLong(first.toStringUtf8()) <= record.getSequence());
  }

  /** The final slash keeps one key from being a prefix of another. */
  private static String formatKey(ProjectRecord record, Revocation revocation) {
    return "%s/%d/%d/%s/"
        .formatted(
            FEATURE, record.getProjectId(), revocation.getCatalogVersion(), record.getOrigin());
  }
}
