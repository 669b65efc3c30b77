package dev.legate.server.webhook;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.server.auth.Catalog;
import dev.legate.server.webhook.proto.DeliveryCursor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Reads the records after a hook's cursor: from the log, or rebuilt where the log has a gap. */
final class RecordReader {
  private static final int MAX_RECORDS_PER_BATCH = 256;

  /** Consumes records that took effect together, from the cursor's {@code event_index} on. */
  interface RecordConsumer {
    /** Returns false if the batch ended before the last event. */
    boolean consumeRecords(List<ProjectRecord> records, boolean rebuilt);
  }

  private final Catalog catalog;

  /** The remaining records by {@code rebuild_id}, so that not every batch scans the project. */
  private final Cache<String, RecordRebuilder.Result> rebuilds =
      Caffeine.newBuilder().softValues().expireAfterWrite(Duration.ofMinutes(5)).build();

  RecordReader(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Passes one batch to {@code consumer}, and advances {@code cursor} past it. */
  void readBatch(
      Project project,
      ProjectView view,
      ApplicationOrder order,
      DeliveryCursor.Builder cursor,
      RecordConsumer consumer) {
    LogView log = view.log();
    if (log.state().getNextSnapshotChunk() > 0) {
      return;
    }
    for (int count = 0;
        count < MAX_RECORDS_PER_BATCH && order.getMutations().size() < MAX_RECORDS_PER_BATCH;
        count++) {
      Optional<LoggedRecord> entry =
          log.find(cursor.getLogPosition() + 1)
              .filter(next -> coversPredecessors(cursor.getProcessed(), next.record()));
      if (entry.isEmpty() || !cursor.getRebuildId().isEmpty()) {
        if (!isAtEnd(log, cursor.build())) {
          readRebuiltBatch(
              getRebuild(project, view, order, cursor.build()), order, cursor, consumer);
        }
        return;
      }
      if (!consumer.consumeRecords(
          order.listAppliedRecords(entry.get(), cursor.getProcessed()), /* rebuilt= */ false)) {
        return;
      }
      markProcessed(cursor, entry.get().record());
      cursor.setLogPosition(entry.get().position()).clearEventIndex();
    }
  }

  static boolean isAtEnd(LogView log, DeliveryCursor cursor) {
    return cursor.getRebuildId().isEmpty()
        && cursor.getLogPosition() >= log.state().getPosition()
        && VersionVectors.covers(cursor.getProcessed(), log.getApplied());
  }

  private RecordRebuilder.Result getRebuild(
      Project project, ProjectView view, ApplicationOrder order, DeliveryCursor cursor) {
    RecordRebuilder.Result cached = rebuilds.asMap().remove(cursor.getRebuildId());
    return cached != null
        ? cached
        : new RecordRebuilder(
                view,
                catalog.view(),
                id ->
                    id.timeMillis() >= cursor.getRebuildFromMillis()
                        && !(cursor.getTransferVersion() > 0
                            && ProjectTransfers.precedesRequest(project, id))
                        && ActivePeriods.containsId(cursor.getActivePeriods(), id)
                        && !order.isProcessed(
                            id, cursor.getProcessed(), cursor.getLogPosition() + 1))
            .rebuildRecords(project);
  }

  private void readRebuiltBatch(
      RecordRebuilder.Result rebuild,
      ApplicationOrder order,
      DeliveryCursor.Builder cursor,
      RecordConsumer consumer) {
    int count = 0;
    for (; count < Math.min(rebuild.records().size(), MAX_RECORDS_PER_BATCH); count++) {
      ProjectRecord record = rebuild.records().get(count);
      String name = record.getOrigin() + "/" + record.getSequence();
      if (!name.equals(cursor.getRebuiltRecord())) {
        cursor.setRebuiltRecord(name).clearEventIndex();
      }
      if (!consumer.consumeRecords(List.of(record), /* rebuilt= */ true)) {
        break;
      }
      cursor.clearRebuiltRecord().clearEventIndex();
      if (VersionVectors.covers(rebuild.log().getApplied(), record)) {
        markProcessed(cursor, record);
      } else {
        order.skipEarlyRecord(record);
      }
    }
    if (count < rebuild.records().size() || rebuild.truncated()) {
      // A new ID for each batch keeps a batch that fails to commit from skipping records.
      cursor.setRebuildId(UUID.randomUUID().toString());
      if (count < rebuild.records().size()) {
        rebuilds.put(cursor.getRebuildId(), rebuild.skipRecords(count));
      }
      return;
    }
    cursor
        .clearRebuildId()
        .clearRebuiltRecord()
        .clearEventIndex()
        .setLogPosition(rebuild.log().getPosition())
        .setProcessed(rebuild.log().getApplied());
  }

  private static boolean coversPredecessors(VersionVector vector, ProjectRecord record) {
    return VersionVectors.covers(vector, record.getOrigin(), record.getSequence() - 1)
        && VersionVectors.coversDependencies(vector, record);
  }

  private static void markProcessed(DeliveryCursor.Builder cursor, ProjectRecord record) {
    StreamHead head = StreamHead.newBuilder().setSequence(record.getSequence()).build();
    cursor.setProcessed(VersionVectors.advance(cursor.getProcessed(), record.getOrigin(), head));
  }
}
