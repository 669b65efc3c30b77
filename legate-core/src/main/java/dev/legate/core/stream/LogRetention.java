package dev.legate.core.stream;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardView;
import dev.legate.core.alias.PendingClaims;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.TrimLog;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.RequestTable;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.review.ReviewShardIndexes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Trims a project's log in two stages. The first deletes request IDs and leftover payloads, and
 * ends the time in which a record can be sent again. The second deletes the records, which the
 * audit log reads. Neither stage passes an entry that any site still lacks, because a promotion
 * collects from the logs.
 */
public final class LogRetention {
  private static final String DISCARD_FAULT = "the primary's history is replacing this site's";

  /** Bounds the time for which one command occupies the shard. */
  private static final int MAX_ENTRIES_PER_STAGE = 2000;

  private static final int MAX_BYTES_PER_STAGE = 8 << 20;

  private LogRetention() {}

  public static void trim(MutableTables tables, String site, TrimLog trim) {
    ProjectView view = new ProjectView(tables, site);
    LogState state = view.log().state();
    VersionVector acknowledged = view.log().getAcknowledgedByAll();
    VersionVector delivered =
        hasIndirectPeers(view)
            ? VersionVectors.intersect(acknowledged, trim.getDelivered())
            : acknowledged;
    long payloadPosition =
        trimStage(
            tables,
            trim,
            delivered,
            ShardView.OLDEST_PAYLOADS,
            state.getPayloadTrimmedPosition(),
            logged -> logged.getRetentionStartMillis() < trim.getPayloadsBeforeMillis(),
            logged -> {
              tables.delete(LogView.PAYLOADS, Key.of(logged.position()));
              Records.flatten(logged.record())
                  .forEach(record -> RequestTable.removeRecord(tables, record));
            });
    long recordPosition =
        trimStage(
            tables,
            trim,
            delivered,
            ShardView.OLDEST_RECORDS,
            state.getTrimmedPosition(),
            logged ->
                logged.getRetentionStartMillis() < trim.getRecordsBeforeMillis()
                    && logged.position() <= payloadPosition,
            logged -> {
              tables.delete(LogView.ENTRIES, Key.of(logged.position()));
              // The latest trimmed entry stays in the index: a peer's head may still point to it.
              tables.delete(
                  LogView.STREAM_INDEX,
                  Key.of(logged.record().getOrigin()).add(logged.record().getSequence() - 1));
            });
    if (payloadPosition != state.getPayloadTrimmedPosition()
        || recordPosition != state.getTrimmedPosition()) {
      tables.put(
          LogView.STATE,
          Key.EMPTY,
          state.toBuilder()
              .setPayloadTrimmedPosition(payloadPosition)
              .setTrimmedPosition(recordPosition)
              .build());
    }
  }

  /** Returns the value of {@code TrimLog.delivered}, which is empty unless this is the primary. */
  public static VersionVector getDelivered(ProjectView view) {
    return view.isPrimary() && !view.isFenced()
        ? view.log().getAcknowledgedByAll()
        : VersionVector.getDefaultInstance();
  }

  /** Returns whether only the primary knows what some other site has received. */
  private static boolean hasIndirectPeers(ProjectView view) {
    return !view.isPrimary() && view.listStoringSites().size() > 2;
  }

  /** Erases a bounded part of a deleted project. The caller repeats this until nothing is left. */
  public static void purge(WriteBuffer buffer, String site, Command command) {
    long projectId = command.getProjectId();
    MutableTables tables = new MutableTables(buffer, projectId);
    if (new ProjectView(tables, site).state().getSitesCount() > 0) {
      // A restored copy never learns of the closing, because its peers have erased those records.
      if (command.getCatalogVersion() == 0) {
        requireDelivered(new ProjectView(tables, site));
      }
      hideProject(buffer, tables);
    }
    deleteSomeRows(buffer, tables);
  }

  /**
   * Empties the log of a copy whose rows are being replaced. It stays stopped unless {@code
   * usable}.
   */
  public static void resetLog(MutableTables tables, LogState previous, boolean usable) {
    // Caches identify a project's state by its position and its epoch, so neither may repeat.
    tables.put(
        LogView.STATE,
        Key.EMPTY,
        LogState.newBuilder()
            .setPosition(previous.getPosition())
            .setTrimmedPosition(previous.getPosition())
            .setPayloadTrimmedPosition(previous.getPosition())
            .setPruneEpoch(previous.getPruneEpoch() + 1)
            .setStreamFault(usable ? "" : DISCARD_FAULT)
            .build());
  }

  /** Erases a bounded part of an unsubscribed copy. Only the state of its log remains. */
  public static void eraseCopy(WriteBuffer buffer, MutableTables tables, long minMembershipId) {
    LogState previous = new LogView(tables).state();
    hideProject(buffer, tables);
    RequestTable.setIndexed(tables, false);
    boolean finished = deleteSomeRows(buffer, tables);
    resetLog(tables, previous, /* usable= */ true);
    tables.put(
        LogView.STATE,
        Key.EMPTY,
        new LogView(tables)
            .state().toBuilder()
                .setIncarnation(previous.getIncarnation())
                .setMinMembershipId(Math.max(minMembershipId, previous.getMinMembershipId()))
                .setErasure(finished ? LogState.Erasure.ERASED : LogState.Erasure.ERASING)
                .build());
  }

  /** Replaces the state of a log whose entries have returned. */
  public static void reinstateLog(MutableTables tables, LogState saved, LogState previous) {
    tables.put(
        LogView.STATE,
        Key.EMPTY,
        saved.toBuilder().setPruneEpoch(previous.getPruneEpoch() + 1).build());
  }

  /** Lets a copy take records again, if no chunk of its snapshot has changed a row. */
  public static void cancelSnapshot(MutableTables tables) {
    tables.put(
        LogView.STATE,
        Key.EMPTY,
        new LogView(tables).state().toBuilder().clearNextSnapshotChunk().build());
  }

  /** Returns whether the rows of the copy are being replaced. */
  public static boolean isDiscarding(LogState log) {
    return log.getStreamFault().equals(DISCARD_FAULT);
  }

  /** Afterwards the project does not exist, however many of its keys remain. */
  public static void hideProject(WriteBuffer buffer, MutableTables tables) {
    setIndexed(tables, false);
    ReviewShardIndexes.setIndexed(tables, false);
    PendingClaims.setIndexed(tables, false);
    buffer.delete(Table.encodeBound(tables.projectId(), Table.FIRST_LOCAL_ID - 1));
  }

  /** Deletes a bounded number of a project's rows, and returns whether none is left. */
  @CanIgnoreReturnValue
  public static boolean deleteSomeRows(WriteBuffer buffer, MutableTables project) {
    return ReviewFeed.removeSomeReviews(project)
        && buffer.deleteRangeStart(
            Table.encodeBound(project.projectId(), 0),
            Table.encodeBound(project.projectId() + 1, 0));
  }

  /** Enters a project's log in the shard's indexes, or removes it from them. */
  public static void setIndexed(MutableTables project, boolean indexed) {
    long projectId = project.projectId();
    MutableTables shard = project.withProject(ShardView.SHARD_TABLES_ID);
    LogView log = new LogView(project);
    LogState state = log.state();
    state
        .getOutboxesMap()
        .forEach((peer, outbox) ->
            shard.putOrDelete(
                ShardView.PENDING_PROJECTS,
                Key.of(peer).add(projectId),
                projectId,
                indexed && outbox.getPendingRecords() > 0));
    shard.putOrDelete(
        ShardView.STOPPED_PROJECTS,
        Key.of(projectId),
        projectId,
        indexed && !state.getStreamFault().isEmpty());
    log.find(state.getPayloadTrimmedPosition() + 1)
        .ifPresent(oldest ->
            shard.putOrDelete(ShardView.OLDEST_PAYLOADS, createAgeKey(oldest), projectId, indexed));
    log.find(state.getTrimmedPosition() + 1)
        .ifPresent(oldest ->
            shard.putOrDelete(ShardView.OLDEST_RECORDS, createAgeKey(oldest), projectId, indexed));
  }

  private static void requireDelivered(ProjectView view) {
    LogState state = view.log().state();
    if (!view.isClosedEverywhere()
        || state.getOutboxesMap().values().stream()
            .anyMatch(outbox -> outbox.getPendingRecords() > 0)) {
      throw new RefusedException(
          Code.CONFLICT,
          "project %d is still open or has undelivered records".formatted(view.projectId()));
    }
  }

  /** Enters the project in the shard's age indexes when {@code logged} is its oldest entry. */
  static void indexIfOldest(MutableTables tables, LogState stateBeforeAppend, LoggedRecord logged) {
    if (stateBeforeAppend.getPosition() == stateBeforeAppend.getPayloadTrimmedPosition()) {
      putAgeIndex(tables, ShardView.OLDEST_PAYLOADS, logged);
    }
    if (stateBeforeAppend.getPosition() == stateBeforeAppend.getTrimmedPosition()) {
      putAgeIndex(tables, ShardView.OLDEST_RECORDS, logged);
    }
  }

  /** Returns the position of the last entry that the stage has trimmed. */
  private static long trimStage(
      MutableTables tables,
      TrimLog trim,
      VersionVector delivered,
      Table<Long> ageIndex,
      long trimmedPosition,
      Predicate<LoggedRecord> isExpired,
      Consumer<LoggedRecord> delete) {
    LogView log = new LogView(tables);

    List<LoggedRecord> expired = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    log.scan(
        trimmedPosition + 1,
        logged ->
            (isExpired.test(logged)
                    || (trim.hasMaxValidMillis()
                        && logged.getRetentionStartMillis() > trim.getMaxValidMillis()))
                && VersionVectors.covers(delivered, logged.record())
                && expired.add(logged)
                && expired.size() < MAX_ENTRIES_PER_STAGE
                && byteCount.addAndGet(logged.encoded().size()) < MAX_BYTES_PER_STAGE);
    while (!expired.isEmpty() && !isExpired.test(expired.getLast())) {
      expired.removeLast();
    }
    if (expired.isEmpty()) {
      return trimmedPosition;
    }
    expired.forEach(delete);
    long lastPosition = expired.getLast().position();
    deleteAgeIndex(tables, ageIndex, expired.getFirst());
    log.find(lastPosition + 1).ifPresent(oldest -> putAgeIndex(tables, ageIndex, oldest));
    return lastPosition;
  }

  private static void putAgeIndex(MutableTables tables, Table<Long> ageIndex, LoggedRecord logged) {
    tables
        .withProject(ShardView.SHARD_TABLES_ID)
        .put(ageIndex, createAgeKey(logged), logged.record().getProjectId());
  }

  private static void deleteAgeIndex(
      MutableTables tables, Table<Long> ageIndex, LoggedRecord logged) {
    tables.withProject(ShardView.SHARD_TABLES_ID).delete(ageIndex, createAgeKey(logged));
  }

  private static Key createAgeKey(LoggedRecord logged) {
    return Key.of(logged.getRetentionStartMillis()).add(logged.record().getProjectId());
  }
}
