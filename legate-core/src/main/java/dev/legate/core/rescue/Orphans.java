package dev.legate.core.rescue;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads the orphans of a site's copy of a project, in the order in which to rescue them. */
public final class Orphans {
  private static final String RESTRICTIONS_SUFFIX = "/restrictions";

  private final ProjectView copy;
  private final Fork fork;
  private final Predicate<String> hasObject;

  /** {@code hasObject} takes the ID of a Git object, which a purge or a prune can have removed. */
  public Orphans(ProjectView copy, Fork fork, Predicate<String> hasObject) {
    this.copy = copy;
    this.fork = fork;
    this.hasObject = hasObject;
  }

  /** Visits the orphans among the copy's records, and then its deferred ones. */
  public void forEachOrphan(Consumer<Orphan> visitor) {
    forEachAppliedOrphan(visitor);
    DeferredOrphans.forEachMissing(copy, fork.primary(), visitor);
  }

  /**
   * Visits the restrictions of all orphans among the copy's records, and then their other changes.
   */
  void forEachAppliedOrphan(Consumer<Orphan> visitor) {
    if (copy.exists() && fork.countOrphans(copy.log()) > 0) {
      CatalogForks.findOrphan(copy, fork).ifPresent(visitor);
      convertOrphans(
          orphan -> visitor.accept(orphan.toBuilder().setWholeHistory(fork.isAtStart()).build()));
    }
  }

  private void convertOrphans(Consumer<Orphan> visitor) {
    OrphanConverter converter = new OrphanConverter(copy, hasObject);
    if (countLoggedRecords() >= fork.countOrphans(copy.log())) {
      convertRecords(this::forEachLoggedRecord, converter, visitor);
      return;
    }
    OrphanRows rows = new OrphanRows(copy, fork, converter);
    rows.forEachUnorderedOrphan(visitor);
    convertRecords(rows::forEachRecord, converter, visitor);
    rows.forEachDraft(visitor);
  }

  private static void convertRecords(
      Consumer<BiConsumer<String, ProjectRecord>> records,
      OrphanConverter converter,
      Consumer<Orphan> visitor) {
    records.accept((hash, record) ->
        converter.convertRestrictions(hash + RESTRICTIONS_SUFFIX, record).ifPresent(visitor));
    records.accept((hash, record) -> converter.convertWork(hash, record).ifPresent(visitor));
  }

  /**
   * Returns the Git objects that the primary needs for {@code orphan}, with all that they reach.
   */
  public List<String> listTipIds(Orphan orphan) {
    return Stream.concat(
            orphan.getRefChangesList().stream().map(RefChange::getNewId),
            Stream.concat(
                    orphan.getImportedReviewsList().stream()
                        .flatMap(review -> review.getRevisionsList().stream()),
                    orphan.getReviewChangesList().stream()
                        .map(change ->
                            change.getChange().getUpdate().getReview().getCurrentRevision()))
                .flatMap(revision -> Stream.of(revision.getHeadId(), revision.getTargetTipId())))
        .filter(id -> !id.isEmpty() && hasObject.test(id))
        .distinct()
        .toList();
  }

  /** Returns the hexadecimal hash of the record from which {@code orphanId} derives. */
  static String getRecordHash(String orphanId) {
    return Splitter.on('/').splitToList(orphanId).getFirst();
  }

  private long countLoggedRecords() {
    AtomicLong count = new AtomicLong();
    scanLog(_ -> count.incrementAndGet());
    return count.get();
  }

  private void forEachLoggedRecord(BiConsumer<String, ProjectRecord> visitor) {
    scanLog(logged -> visitRecord(logged.encoded(), logged.record(), visitor));
  }

  private void scanLog(Consumer<LoggedRecord> visitor) {
    copy.log()
        .scanMissing(
            fork.shared(),
            logged -> {
              visitor.accept(logged);
              return true;
            });
  }

  /** An orphan can embed another site's record, which the primary may have or lack. */
  private void visitRecord(
      ByteString encoded, ProjectRecord record, BiConsumer<String, ProjectRecord> visitor) {
    for (Change change : record.getChangesList()) {
      if (change.hasEarlyRecord()) {
        ProjectRecord embedded = Messages.parse(ProjectRecord.parser(), change.getEarlyRecord());
        if (!VersionVectors.covers(fork.primary(), embedded)) {
          visitRecord(change.getEarlyRecord(), embedded, visitor);
        }
      }
    }
    visitor.accept(OrphanRows.computeHash(encoded), record);
  }
}
