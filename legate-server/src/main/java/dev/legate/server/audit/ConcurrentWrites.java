package dev.legate.server.audit;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/**
 * Decides, without a clock, whether the primary still lacked a record when it revoked access. Only
 * the primary's log shows that, so it publishes the first such sequence number of each stream as a
 * setting of the catalog.
 */
final class ConcurrentWrites {
  /** The first part of the settings' keys. */
  static final String FEATURE = "revocation-bound";

  /** The key is {@code FEATURE/PROJECT/FIRST-LAST/ORIGIN/}. Before format 7 it has one version. */
  private record Bound(Range<Long> versions, String origin, long firstSequence) {
    static Bound parse(SiteSetting setting) {
      List<String> fields = Splitter.on('/').splitToList(setting.getKey());
      return new Bound(
          Range.encloseAll(
              Splitter.on('-').splitToStream(fields.get(2)).map(Long::valueOf).toList()),
          fields.get(3),
          Long.parseLong(setting.getValue().toStringUtf8()));
    }
  }

  private final ProjectView catalog;
  private final Map<Long, List<Bound>> boundsByProjectId = new HashMap<>();

  /** Creates a checker for one scan. It caches what it reads. */
  ConcurrentWrites(ProjectView catalog) {
    this.catalog = catalog;
  }

  boolean isUnknownAtRevocation(ProjectRecord record, ArrivalStamp arrival, Revocation revocation) {
    return isDeliveredAfter(record, arrival, revocation) || isPublished(record, revocation);
  }

  /** Returns the setting that other sites need to agree with {@link #isUnknownAtRevocation}. */
  Optional<LocalMutation> planPublication(
      ProjectRecord record, ArrivalStamp arrival, List<Revocation> missed) {
    LongSummaryStatistics versions =
        missed.stream()
            .filter(revocation ->
                isDeliveredAfter(record, arrival, revocation) && !isPublished(record, revocation))
            .mapToLong(Revocation::getCatalogVersion)
            .summaryStatistics();
    if (versions.getCount() == 0) {
      return Optional.empty();
    }
    // The record was also delivered after each revocation between these two.
    String key =
        "%s%d-%d/%s/"
            .formatted(
                formatPrefix(record.getProjectId()),
                versions.getMin(),
                versions.getMax(),
                record.getOrigin());
    return Optional.of(
        LocalEntries.putValue(key, LocalEntries.encodeCounter(record.getSequence()))
            .setExpectedValue(ByteString.EMPTY)
            .build());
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
    return boundsByProjectId.computeIfAbsent(record.getProjectId(), this::readBounds).stream()
        .anyMatch(bound ->
            bound.versions().contains(revocation.getCatalogVersion())
                && bound.origin().equals(record.getOrigin())
                && bound.firstSequence() <= record.getSequence());
  }

  private List<Bound> readBounds(long projectId) {
    return new SiteSettings(catalog)
        .listRowsAtAllSites(formatPrefix(projectId)).stream().map(Bound::parse).toList();
  }

  private static String formatPrefix(long projectId) {
    return "%s/%d/".formatted(FEATURE, projectId);
  }
}
