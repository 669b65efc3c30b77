package dev.legate.core.site;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.core.LocalView;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RowRange;
import dev.legate.core.proto.SavedCopy;
import dev.legate.core.proto.SavedCopy.Phase;
import dev.legate.core.proto.SavedCopyOrBuilder;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.RequestTable;
import dev.legate.core.rescue.DeferredOrphans;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sets aside a rejoining site's copy to make room for the primary's history. The rows of a copy
 * with orphans are deleted only after the admission, which follows their rescue, and those that a
 * snapshot replaces only after its last chunk. If the primary is lost before that, they return, and
 * are rescued again or promoted.
 */
public final class SavedCopies {

  private static final Table<SavedCopy> COPY = Table.ofMessages(0xe0, SavedCopy.parser());

  /** Keyed by a counter. */
  private static final Table<SnapshotEntry> ROWS = Table.ofMessages(0xe1, SnapshotEntry.parser());

  // These bound the time for which one command occupies the shard.
  private static final int MAX_ROWS_PER_STEP = 20_000;
  private static final int MAX_BYTES_PER_STEP = 16 << 20;

  /** Excludes {@code endKey}. */
  private static final class KeyRange {
    final byte[] startKey;
    final byte[] endKey;

    KeyRange(byte[] startKey, byte[] endKey) {
      this.startKey = startKey;
      this.endKey = endKey;
    }
  }

  private SavedCopies() {}

  public static boolean exists(ProjectView view) {
    return view.tables().find(COPY, Key.EMPTY).isPresent();
  }

  /** Returns whether saved rows or deferred orphans can still return, and need their objects. */
  public static boolean mayReturn(ProjectView view) {
    SavedCopy saved = view.tables().find(COPY, Key.EMPTY).orElse(null);
    if (saved != null && saved.getPhase() != Phase.DELETING && !isReplaced(view, saved)) {
      return true;
    }
    // The deletion of a rescued copy includes the deferred orphans.
    return (saved == null || saved.getForSnapshot()) && DeferredOrphans.exists(view);
  }

  /**
   * Returns the records that the saved copy has or has deferred, if the visible copy has further
   * ones. The saved copy cannot return until those are deferred too.
   */
  public static Optional<VersionVector> findIncompleteVector(ProjectView view) {
    return view.tables()
        .find(COPY, Key.EMPTY)
        .filter(saved -> saved.getPhase() == Phase.SAVED && !isReplaced(view, saved))
        .map(saved -> VersionVectors.merge(saved.getLog().getApplied(), saved.getDeferred()))
        .filter(kept -> view.exists() && !VersionVectors.covers(kept, view.log().getApplied()));
  }

  /** Stores a batch of {@code DeferralPlanner}, unless the visible copy has changed. */
  public static void deferOrphans(
      MutableTables tables, String site, OrphanBatch batch, List<Orphan> orphans) {
    ProjectView view = new ProjectView(tables, site);
    if (findIncompleteVector(view).isEmpty()
        || !view.log().getApplied().equals(batch.getDeferredFrom())) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "the copy at %s has changed during its rescue; try again".formatted(site));
    }
    SavedCopy.Builder saved = tables.find(COPY, Key.EMPTY).orElseThrow().toBuilder();
    for (Orphan orphan : orphans) {
      long index = saved.setRowCount(saved.getRowCount() + 1).getRowCount();
      tables.put(DeferredOrphans.ORPHANS, Key.of(saved.getIncarnation()).add(index), orphan);
    }
    if (batch.getEndsDeferral()) {
      saved.setDeferred(batch.getDeferredFrom());
    }
    tables.put(COPY, Key.EMPTY, saved.build());
  }

  /** Returns whether {@link #settle} has work for the site's {@code incarnation}. */
  public static boolean isSettlementDue(ProjectView view, int incarnation) {
    return view.tables()
        .find(COPY, Key.EMPTY)
        .filter(saved ->
            saved.getIncarnation() < incarnation
                || saved.getPhaseValue() > Phase.SAVED_VALUE
                || isReplaced(view, saved))
        .isPresent();
  }

  /** Visits the LFS objects of the saved rows and deferred orphans, whose files must stay. */
  public static void forEachLfsObject(ProjectView view, Consumer<LfsObject> visitor) {
    view.tables()
        .forEach(DeferredOrphans.ORPHANS, orphan -> orphan.getLfsObjectsList().forEach(visitor));
    view.tables()
        .scan(
            ROWS,
            Key.EMPTY,
            ScanOrder.ASCENDING,
            row -> {
              ProjectView.decodeLfsRow(row).ifPresent(visitor);
              return true;
            });
  }

  /**
   * Saves a bounded part. Refuses once all is saved, or if the copy has changed since its rescue.
   */
  public static void discardHistory(WriteBuffer buffer, String site, Command command) {
    MutableTables tables = new MutableTables(buffer, command.getProjectId());
    ProjectView view = new ProjectView(tables, site);
    LogState log = view.log().state();
    Optional<SavedCopy> stored = tables.find(COPY, Key.EMPTY);
    if (stored.isPresent()
        ? stored.get().getPhase() != Phase.SAVING
        : view.log().isAdopted(command.getIncarnation())
            || !log.getApplied().equals(command.getDiscardHistory())) {
      throw new RefusedException(
          Code.CONFLICT, "%s does not have the rescued history".formatted(site));
    }
    SavedCopy.Builder saved =
        stored
            .map(SavedCopy::toBuilder)
            .orElseGet(() ->
                SavedCopy.newBuilder()
                    .setIncarnation(command.getIncarnation())
                    .setState(view.state())
                    .setLog(log));
    if (stored.isEmpty()) {
      LogRetention.hideProject(buffer, tables);
    }
    boolean finished = saveSomeRows(buffer, tables, saved);
    tables.put(COPY, Key.EMPTY, saved.setPhase(finished ? Phase.SAVED : Phase.SAVING).build());
    LogRetention.resetLog(tables, log, finished);
  }

  /**
   * Duplicates a bounded part of a copy that is not admitted, before a snapshot overwrites it. The
   * copy keeps its rows, because its log and its hooks continue after the snapshot.
   *
   * @return whether the snapshot may begin; until then the copy takes no records
   */
  public static boolean saveForSnapshot(WriteBuffer buffer, ProjectView view, int incarnation) {
    MutableTables tables = new MutableTables(buffer, view.projectId());
    Optional<SavedCopy> stored = tables.find(COPY, Key.EMPTY);
    if (stored.filter(saved -> saved.getPhase() == Phase.DELETING).isPresent()) {
      return deleteSomeSavedRows(buffer, tables, stored.get().toBuilder())
          && saveForSnapshot(buffer, view, incarnation);
    }
    if (stored.isPresent()
        ? !isPreparingSnapshot(view)
        : view.isAdmitted() || view.isReplayingHistory()) {
      return true;
    }
    SavedCopy.Builder saved =
        stored
            .map(SavedCopy::toBuilder)
            .orElseGet(
                () -> SavedCopy.newBuilder().setIncarnation(incarnation).setForSnapshot(true));
    boolean finished = duplicateSomeRows(buffer, tables, saved);
    if (finished) {
      saved
          .setPhase(Phase.SAVED)
          .setState(view.state())
          .setLog(view.log().state().toBuilder().clearNextSnapshotChunk());
    }
    tables.put(COPY, Key.EMPTY, saved.build());
    return finished;
  }

  /** Returns whether {@link #saveForSnapshot} has begun, and needs further steps. */
  public static boolean isPreparingSnapshot(ProjectView view) {
    return view.tables()
        .find(COPY, Key.EMPTY)
        .filter(saved -> saved.getForSnapshot() && saved.getPhase() == Phase.SAVING)
        .isPresent();
  }

  /** A whole snapshot has every record of the rows that were saved for it. */
  public static void finishSnapshot(WriteBuffer buffer, MutableTables tables) {
    tables
        .find(COPY, Key.EMPTY)
        .filter(SavedCopy::getForSnapshot)
        .ifPresent(saved -> deleteSomeSavedRows(buffer, tables, saved.toBuilder()));
  }

  /** Takes a bounded step of deleting or reinstating the saved rows. Refuses if none is due. */
  public static void settle(WriteBuffer buffer, String site, Command command) {
    MutableTables tables = new MutableTables(buffer, command.getProjectId());
    ProjectView view = new ProjectView(tables, site);
    if (!isSettlementDue(view, command.getIncarnation())) {
      throw new RefusedException(Code.CONFLICT, "%s has no saved copy to settle".formatted(site));
    }
    SavedCopy.Builder saved = tables.find(COPY, Key.EMPTY).orElseThrow().toBuilder();
    LogState log = view.log().state();
    if (saved.getPhase() == Phase.SAVED && saved.getLog().getApplied().getHeadsCount() == 0) {
      // An empty copy must not replace what the site has received since.
      saved.setPhase(Phase.DELETING);
    }
    if (isPreparingSnapshot(view)) {
      // The snapshot has yet to change a row.
      LogRetention.cancelSnapshot(tables);
      saved.setPhase(Phase.DELETING);
    }
    if (saved.getPhase() == Phase.DELETING || isReplaced(view, saved)) {
      deleteSomeSavedRows(buffer, tables, saved);
      return;
    }
    if (findIncompleteVector(view).isPresent()) {
      throw new RefusedException(
          Code.STREAM_GAP,
          "%s has yet to defer the records that its saved copy lacks".formatted(site));
    }
    if (saved.getPhase() == Phase.SAVED) {
      LogRetention.hideProject(buffer, tables);
      saved.setPhase(Phase.CLEARING);
    }
    if (saved.getPhase() != Phase.REINSTATING) {
      boolean emptied =
          saved.getPhase() == Phase.SAVING
              ? saveSomeRows(buffer, tables, saved)
              : takeSomeRows(buffer, tables, _ -> {});
      if (emptied) {
        saved.setPhase(Phase.REINSTATING);
      }
    } else if (takeSomeSavedRows(
        buffer,
        tables,
        row -> buffer.put(row.getKey().toByteArray(), row.getValue().toByteArray()))) {
      tables.delete(COPY, Key.EMPTY);
      tables.putOrDelete(
          ProjectView.STATE, Key.EMPTY, saved.getState(), saved.getState().getSitesCount() > 0);
      LogRetention.reinstateLog(tables, saved.getLog(), log);
      ProjectPlacements.setIndexed(tables, true);
      return;
    }
    tables.put(COPY, Key.EMPTY, saved.build());
    LogRetention.resetLog(tables, log, /* usable= */ false);
  }

  /** Returns whether the copy has admitted the incarnation that saved the former one. */
  private static boolean isReplaced(ProjectView view, SavedCopyOrBuilder saved) {
    return !saved.getForSnapshot()
        && view.findSite(view.site())
            .filter(member -> member.getIncarnation() >= saved.getIncarnation())
            .isPresent();
  }

  /** Returns whether the saved copy is gone. */
  @CanIgnoreReturnValue
  private static boolean deleteSomeSavedRows(
      WriteBuffer buffer, MutableTables tables, SavedCopy.Builder saved) {
    boolean emptied =
        takeSomeSavedRows(buffer, tables, _ -> {})
            && (saved.getForSnapshot() || DeferredOrphans.deleteSomeOrphans(buffer, tables));
    tables.putOrDelete(COPY, Key.EMPTY, saved.setPhase(Phase.DELETING).build(), !emptied);
    return emptied;
  }

  private static boolean saveSomeRows(
      WriteBuffer buffer, MutableTables tables, SavedCopy.Builder saved) {
    return takeSomeRows(buffer, tables, row -> saveRow(tables, saved, row));
  }

  private static void saveRow(MutableTables tables, SavedCopy.Builder saved, SnapshotEntry row) {
    tables.put(ROWS, Key.of(saved.setRowCount(saved.getRowCount() + 1).getRowCount()), row);
  }

  /** Saves some rows from {@code saved.next_key} on. Returns whether none is left. */
  private static boolean duplicateSomeRows(
      WriteBuffer buffer, MutableTables tables, SavedCopy.Builder saved) {
    for (KeyRange range : listRanges(tables.projectId())) {
      byte[] nextKey = saved.getNextKey().toByteArray();
      if (Arrays.compareUnsigned(nextKey, range.endKey) >= 0) {
        continue;
      }
      List<SnapshotEntry> rows = new ArrayList<>();
      byte[] startKey =
          Arrays.compareUnsigned(nextKey, range.startKey) > 0 ? nextKey : range.startKey;
      boolean finished = readSomeRows(buffer, new KeyRange(startKey, range.endKey), rows);
      for (SnapshotEntry row : rows) {
        byte[] key = row.getKey().toByteArray();
        // The shard's feed loses its entries when the visible copy is cleared.
        if (!ReviewFeed.isPositionKey(key) && !isStateKey(tables.projectId(), key)) {
          saveRow(tables, saved, row);
        }
        saved.setNextKey(ByteString.copyFrom(Bytes.concat(key, new byte[1])));
      }
      if (!finished) {
        return false;
      }
    }
    return true;
  }

  /** Passes on and deletes some rows of the visible copy. Returns whether none is left. */
  private static boolean takeSomeRows(
      WriteBuffer buffer, MutableTables tables, Consumer<SnapshotEntry> consumer) {
    long projectId = tables.projectId();
    // The caller writes the log's state again.
    buffer.delete(Table.encodeBound(projectId, Table.FIRST_LOCAL_ID));
    return (projectId == ProjectView.CATALOG_ID || ReviewFeed.removeSomeReviews(tables))
        && listRanges(projectId).stream().allMatch(range -> takeRange(buffer, range, consumer));
  }

  /** Returns whether {@code key} is that of a row that {@code SavedCopy} holds itself. */
  private static boolean isStateKey(long projectId, byte[] key) {
    return Arrays.equals(key, Table.encodeBound(projectId, ProjectView.STATE.id()))
        || Arrays.equals(key, Table.encodeBound(projectId, Table.FIRST_LOCAL_ID));
  }

  /** Returns the ranges of a copy's rows, in ascending order. */
  private static List<KeyRange> listRanges(long projectId) {
    byte[] start = Table.encodeBound(projectId, 0);
    // The catalog's local entries describe the site itself, such as its nodes and shards. Its
    // expiring requests hold the site's answers, which stay true in any history.
    if (projectId == ProjectView.CATALOG_ID) {
      RowRange requests = RequestTable.getExpiringRange(projectId);
      return List.of(
          new KeyRange(start, requests.getStartKey().toByteArray()),
          new KeyRange(
              requests.getEndKey().toByteArray(),
              Table.encodeBound(projectId, LocalView.TABLE_ID)));
    }
    return List.of(
        new KeyRange(start, Table.encodeBound(projectId, COPY.id())),
        new KeyRange(
            Table.encodeBound(projectId, DeferredOrphans.ORPHANS.id() + 1),
            Table.encodeBound(projectId + 1, 0)));
  }

  private static boolean takeSomeSavedRows(
      WriteBuffer buffer, MutableTables tables, Consumer<SnapshotEntry> consumer) {
    return takeRange(
        buffer,
        new KeyRange(
            Table.encodeBound(tables.projectId(), ROWS.id()),
            Table.encodeBound(tables.projectId(), ROWS.id() + 1)),
        row -> consumer.accept(Messages.parse(SnapshotEntry.parser(), row.getValue())));
  }

  /** Passes on and deletes the first rows of a range. Returns whether none is left. */
  private static boolean takeRange(
      WriteBuffer buffer, KeyRange range, Consumer<SnapshotEntry> consumer) {
    List<SnapshotEntry> rows = new ArrayList<>();
    boolean finished = readSomeRows(buffer, range, rows);
    for (SnapshotEntry row : rows) {
      buffer.delete(row.getKey().toByteArray());
      consumer.accept(row);
    }
    return finished;
  }

  /** Adds the first rows of a range to the empty {@code rows}. Returns whether those are all. */
  private static boolean readSomeRows(
      WriteBuffer buffer, KeyRange range, List<SnapshotEntry> rows) {
    AtomicLong byteCount = new AtomicLong();
    BooleanSupplier withinLimits =
        () -> rows.size() < MAX_ROWS_PER_STEP && byteCount.get() < MAX_BYTES_PER_STEP;
    buffer.scan(
        range.startKey,
        range.endKey,
        ScanOrder.ASCENDING,
        (key, value) -> {
          rows.add(
              SnapshotEntry.newBuilder()
                  .setKey(ByteString.copyFrom(key))
                  .setValue(ByteString.copyFrom(value))
                  .build());
          byteCount.addAndGet((long) key.length + value.length);
          return withinLimits.getAsBoolean();
        });
    return withinLimits.getAsBoolean();
  }
}
