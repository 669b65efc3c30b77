package dev.legate.core.rescue;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.ProvisionalCredentials;
import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ImportState;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.Protection;
import dev.legate.core.review.rescue.OrphanReviews;
import dev.legate.core.stream.VersionVectors;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Rebuilds the orphans of a copy from its rows, if its log no longer reaches the fork. Most rows
 * name the record that wrote them, so they regain their grouping and their order.
 */
final class OrphanRows {
  private static final int PROJECTS_PER_ORPHAN = 100;

  private record RecordId(String site, long sequence) {}

  private final ProjectView copy;
  private final Fork fork;
  private final OrphanConverter converter;
  private final Map<RecordId, ProjectRecord.Builder> records = new LinkedHashMap<>();

  OrphanRows(ProjectView copy, Fork fork, OrphanConverter converter) {
    this.copy = copy;
    this.fork = fork;
    this.converter = converter;
    copy.refs().forEachWrittenName(this::addRefUpdates);
    new ImportView(copy).forEachState(this::addImport);
    OrphanReviews.forEachRow(copy, this::addReviewChange);
  }

  /** Visits the rebuilt records in causal order, each with an ID that is derived from its bytes. */
  void forEachRecord(BiConsumer<String, ProjectRecord> visitor) {
    records.values().stream()
        .map(ProjectRecord.Builder::build)
        .sorted(
            Comparator.comparingLong(ProjectRecord::getLogicalTime)
                .thenComparingLong(ProjectRecord::getSequence))
        .forEach(record -> visitor.accept(computeHash(record.toByteString()), record));
  }

  /**
   * Visits the rows that name no record, restrictions first. The primary skips those that it has.
   */
  void forEachUnorderedOrphan(Consumer<Orphan> visitor) {
    Consumer<Orphan.Builder> sender = orphan -> visitor.accept(addHeader(orphan));
    if (!Protection.listOwnRules(copy).isEmpty()) {
      sender.accept(Orphan.newBuilder().addAllAddedRules(Protection.listOwnRules(copy)));
    }
    new SiteSettings(copy)
        .listRowsOfAllSites()
        .forEach(setting ->
            sender.accept(
                Orphan.newBuilder()
                    .addSettings(converter.describeSetting(setting))
                    .setLogicalTime(setting.getLogicalTime())));
    if (copy.projectId() == ProjectView.CATALOG_ID) {
      forEachCatalogOrphan(sender);
    }
    copy.scanLfsObjects(object -> {
      sender.accept(Orphan.newBuilder().addLfsObjects(object));
      return true;
    });
  }

  /** Visits the site's drafts, which follow the reviews that they belong to. */
  void forEachDraft(Consumer<Orphan> visitor) {
    OrphanReviews.listDrafts(copy)
        .forEach(draft -> visitor.accept(addHeader(Orphan.newBuilder().addDrafts(draft))));
  }

  private void forEachCatalogOrphan(Consumer<Orphan.Builder> sender) {
    CatalogView catalog = new CatalogView(copy);
    LostRevocations revocations = new LostRevocations(catalog);
    catalog.forEachRevocation((subjectId, row) -> {
      if (mayBeOrphan(row)) {
        sender.accept(
            Orphan.newBuilder()
                .addAllRevocations(revocations.listForRow(subjectId, row))
                .setSequence(row.getCatalogVersion())
                .setTimeMillis(row.getTimeMillis()));
      }
    });
    long versionOffset = copy.state().getHandover().getVersionOffset();
    catalog
        .streamAccounts(/* afterId= */ 0)
        .filter(account -> account.getType() == Account.Type.ORGANIZATION)
        .flatMap(
            organization -> catalog.getRulesets(organization.getId()).getRulesetsList().stream())
        .filter(ruleset ->
            mayBeOrphan(ruleset.getCatalogVersion())
                || mayBeOrphan(ruleset.getCatalogVersion() - versionOffset))
        .forEach(ruleset ->
            sender.accept(
                Orphan.newBuilder()
                    .addRevocations(revocations.describeRuleset(ruleset))
                    .setTimeMillis(ruleset.getUpdatedAtMillis())));
    ProvisionalCredentials.listWithdrawn(copy)
        .forEach(id ->
            sender.accept(Orphan.newBuilder().addRevocations(revocations.describeWithdrawal(id))));
    Iterators.partition(
            catalog.streamProjectsById(ProjectView.CATALOG_ID).iterator(), PROJECTS_PER_ORPHAN)
        .forEachRemaining(projects ->
            sender.accept(
                Orphan.newBuilder()
                    .addAllNewProjects(Lists.transform(projects, converter::describeProject))));
    // The primary that began a switchover may have sent its last records to no other site.
    if (mayBeOrphan(catalog.getVersion() - copy.state().getHandover().getVersionOffset())
        || mayBeOrphan(copy.state().getHandover().getSequence())) {
      sender.accept(
          Orphan.newBuilder()
              .addUnappliedEdits(
                  "the new accounts, credentials and permissions, and the archiving and other edits of projects, up to catalog version %d, whose records are older than cluster.recordRetention"
                      .formatted(catalog.getVersion())));
    }
  }

  /** Before format 6, a row names only its version, which was the primary's sequence number. */
  private boolean mayBeOrphan(Revocation row) {
    return row.getAppliedSequencesCount() == 0
        ? mayBeOrphan(row.getCatalogVersion())
        : !VersionVectors.covers(
            fork.shared(), VersionVectors.ofSequences(row.getAppliedSequencesMap()));
  }

  private boolean mayBeOrphan(long sequence) {
    return copy.state().getSitesList().stream()
        .map(SiteState::getName)
        .anyMatch(site ->
            VersionVectors.covers(copy.log().getApplied(), site, sequence)
                && fork.isOrphan(site, sequence));
  }

  private Orphan addHeader(Orphan.Builder orphan) {
    orphan.setSite(copy.site());
    return orphan.setId(computeHash(orphan.build().toByteString())).build();
  }

  private void addRefUpdates(String name) {
    long logicalTime = 0;
    for (RefHistoryEntry entry :
        copy.refs()
            .streamHistoryBackward(name)
            .takeWhile(update -> fork.isOrphan(update.getSite(), update.getSequence()))
            .toList()
            .reversed()) {
      // A history entry has no logical time, and clocks can go back.
      logicalTime = Math.max(logicalTime, entry.getTimeMillis() * 1000);
      ProjectRecord.Builder record = getRecord(entry.getSite(), entry.getSequence());
      record
          .setActor(Actor.newBuilder().setUserId(entry.getUserId()).setLogin(entry.getUser()))
          .setTimeMillis(entry.getTimeMillis())
          .setLogicalTime(Math.max(record.getLogicalTime(), logicalTime))
          // Deletions go first, as in a push that replaces "a" with "a/b".
          .addChangesBuilder(entry.getNewId().isEmpty() ? 0 : record.getChangesCount())
          .getRefBuilder()
          .setName(name)
          .setOldId(entry.getOldId())
          .setNewId(entry.getNewId())
          .setVersion(entry.getVersion())
          .setRenamedFrom(entry.getRenamedFrom())
          .setRenamedTo(entry.getRenamedTo())
          .setImported(entry.getImported())
          .setMerge(entry.getMerge())
          .setOriginalTimeMillis(entry.getOriginalTimeMillis());
    }
  }

  /** The review has to precede its later writes, but its row names only its last import. */
  private void addImport(ImportState state) {
    WriteStamp stamp = state.getStamp();
    if (fork.isOrphan(stamp.getSite(), stamp.getSequence())) {
      getRecord(stamp.getSite(), stamp.getSequence())
          .setTimeMillis(stamp.getTimeMillis())
          .addChangesBuilder()
          .getReviewImportBuilder()
          .setState(state);
    }
  }

  private void addReviewChange(OrphanReviews.Row row) {
    WriteStamp stamp = row.stamp();
    if (!ImportView.isImported(stamp) && fork.isOrphan(stamp.getSite(), stamp.getSequence())) {
      ProjectRecord.Builder record = getRecord(stamp.getSite(), stamp.getSequence());
      if (!record.hasActor()) {
        record.getActorBuilder().setUserId(row.user().getId()).setLogin(row.user().getLogin());
      }
      record
          .setTimeMillis(stamp.getTimeMillis())
          .setLogicalTime(stamp.getLogicalTime())
          .addChanges(Change.newBuilder().setReview(row.change()));
    }
  }

  private ProjectRecord.Builder getRecord(String site, long sequence) {
    return records.computeIfAbsent(
        new RecordId(site, sequence),
        _ -> ProjectRecord.newBuilder().setOrigin(site).setSequence(sequence));
  }

  static String computeHash(ByteString encoded) {
    return Hashing.sha256().hashBytes(encoded.toByteArray()).toString();
  }
}
