package dev.legate.core.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.CatalogFork;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Terms;
import dev.legate.core.stream.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stores where the catalog versions of a lost history stop being those of the primary's. After a
 * promotion that is itself an orphan, a version says nothing about the revocations before it.
 */
final class CatalogForks {
  private static final long FIRST_VERSION = 1;

  private CatalogForks() {}

  /**
   * Returns the orphan that describes the fork, if the catalog {@code copy} has such a promotion.
   */
  static Optional<Orphan> findOrphan(ProjectView copy, Fork fork) {
    Term promotion = Terms.getPromotion(copy.getTerm());
    String stream = Streams.getNameOfIncarnation(promotion.getSite(), promotion.getIncarnation());
    long sequence = Streams.getBase(stream) + 1;
    if (copy.projectId() != ProjectView.CATALOG_ID
        || promotion.getIncarnation() < Incarnations.FIRST
        || !fork.isOrphan(promotion.getSite(), sequence)) {
      return Optional.empty();
    }
    CatalogFork description = describeFork(copy, fork);
    return Optional.of(
        Orphan.newBuilder()
            .setId(OrphanRows.computeHash(description.toByteString()))
            .setSite(promotion.getSite())
            .setSequence(sequence)
            .setCatalogFork(description)
            .build());
  }

  private static CatalogFork describeFork(ProjectView copy, Fork fork) {
    List<ProjectRecord> promotions = new ArrayList<>();
    AtomicLong loggedCount = new AtomicLong();
    Set<String> followerNames = new HashSet<>(Set.of(copy.site()));
    copy.log()
        .scanMissing(
            fork.shared(),
            logged -> {
              loggedCount.incrementAndGet();
              List<Change> changes = logged.record().getChangesList();
              if (changes.stream().anyMatch(change -> change.getSite().hasPromoted())) {
                promotions.add(logged.record());
              }
              // A site that was sealed later can have written under the promotion until then.
              if (!promotions.isEmpty() && !promotions.getFirst().equals(logged.record())) {
                changes.forEach(change -> followerNames.add(change.getSite().getSite()));
              }
              return true;
            });
    // A trimmed log can lack the first promotion.
    long sharedVersion =
        promotions.isEmpty() || loggedCount.get() < fork.countOrphans(copy.log())
            ? FIRST_VERSION
            : Math.max(FIRST_VERSION, promotions.getFirst().getCatalogVersion());
    CatalogFork.Builder description = CatalogFork.newBuilder().setSharedVersion(sharedVersion);
    for (SiteState member : copy.state().getSitesList()) {
      if (!member.getRetired() || followerNames.contains(member.getName())) {
        for (int ordinal = Incarnations.toOrdinal(member.getIncarnation());
            ordinal >= 0;
            ordinal--) {
          description.addStreams(
              Streams.getNameOfIncarnation(member.getName(), Incarnations.fromOrdinal(ordinal)));
        }
      }
    }
    return description.build();
  }

  static void storeFork(CommandContext context, CatalogFork fork) {
    for (String stream : fork.getStreamsList()) {
      if (fork.getSharedVersion() < getSharedVersion(context.view(), stream)) {
        RescueMarkers.emit(context, formatMarkerId(stream), fork.getSharedVersion());
      }
    }
  }

  /** Returns the last version of {@code catalog} that a record of {@code stream} can have seen. */
  static long getSharedVersion(ProjectView catalog, String stream) {
    return RescueMarkers.findCopyId(catalog, formatMarkerId(stream)).orElse(Long.MAX_VALUE);
  }

  private static String formatMarkerId(String stream) {
    return "catalog-fork/" + stream;
  }
}
