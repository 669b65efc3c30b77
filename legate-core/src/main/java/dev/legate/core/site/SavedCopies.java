package dev.legate.core.site;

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
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RowRange;
import dev.legate.core.proto.SavedCopy;
import dev.legate.core.proto.SavedCopy.Phase;
import dev.legate.core.proto.SavedCopyOrBuilder;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.request.RequestTable;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.stream.LogRetention;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sets aside a rejoining site's copy that has orphans, to make room for the primary's history. The
 * rows are deleted only after the admission, which follows their rescue. If the primary is lost
 * before that, they return, and are rescued again or promoted.
 */
public final class SavedCopies {

  private static final Table<SavedCopy> COPY = Table.ofMessages(0xe0, SavedCopy.parser());

  /** Keyed by a counter. */
  private static final Table<SnapshotEntry> ROWS = Table.ofMessages(0xe1, SnapshotEntry.parser());

  // These bound the time for which one command occupies the shard.
  private static final int MAX_ROWS_PER_STEP = 20_000;
  private static final int MAX_BYTES_PER_STEP = 16 << 20;

  private SavedCopies() {}

  public static boolean exists(ProjectView view) {
    return view.tables().find(COPY, Key.EMPTY).isPresent();
  }

  /** Returns whether saved rows can still return, and need their objects. */
  public static boolean mayReturn(ProjectView view) {
    return view.tables()
        .find(COPY, Key.EMPTY)
        .filter(saved -> saved.getPhase() != Phase.DELETING && !isReplaced(view, saved))
        .isPresent();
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

  /** Visits the LFS objects of the saved rows, whose files must stay. */
  public static void forEachLfsObject(ProjectView view, Consumer<LfsObject> visitor) {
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

  /** Takes a bounded step of deleting or reinstating the saved rows. Refuses if none is due. */
  public static void settle(WriteBuffer buffer, String site, Command command) {
    MutableTables tables = new MutableTables(buffer, command.getProjectId());
    ProjectView view = new ProjectView(tables, site);
    if (!isSettlementDue(view, command.getIncarnation())) {
      throw new RefusedException(Code.CONFLICT, "%s has no saved copy to settle".formatted(site));
    }
    SavedCopy.Builder saved = tables.find(COPY, Key.EMPTY).orElseThrow().toBuilder();
    LogState log = view.log().state();
    if (saved.getPhase() == Phase.DELETING || isReplaced(view, saved)) {
      tables.putOrDelete(
          COPY,
          Key.EMPTY,
          saved.setPhase(Phase.DELETING).build(),
          !takeSomeSavedRows(buffer, tables, _ -> {}));
      return;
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
    return view.findSite(view.site())
        .filter(member -> member.getIncarnation() >= saved.getIncarnation())
        .isPresent();
  }

  private static boolean saveSomeRows(
      WriteBuffer buffer, MutableTables tables, SavedCopy.Builder saved) {
    return takeSomeRows(
        buffer,
        tables,
        row ->
            tables.put(
                ROWS, Key.of(saved.setRowCount(saved.getRowCount() + 1).getRowCount()), row));
  }

  /** Passes on and deletes some rows of the visible copy. Returns whether none is left. */
  private static boolean takeSomeRows(
      WriteBuffer buffer, MutableTables tables, Consumer<SnapshotEntry> consumer) {
    long projectId = tables.projectId();
    byte[] start = Table.encodeBound(projectId, 0);
    // The caller writes the log's state again.
    buffer.delete(Table.encodeBound(projectId, Table.FIRST_LOCAL_ID));
    // The catalog's local entries describe the site itself, such as its nodes and shards. Its
    // expiring requests hold the site's answers, which stay true in any history.
    if (projectId == ProjectView.CATALOG_ID) {
      RowRange requests = RequestTable.getExpiringRange(projectId);
      return takeRange(buffer, start, requests.getStartKey().toByteArray(), consumer)
          && takeRange(
              buffer,
              requests.getEndKey().toByteArray(),
              Table.encodeBound(projectId, LocalView.TABLE_ID),
              consumer);
    }
    return ReviewFeed.removeSomeReviews(tables)
        && takeRange(buffer, start, Table.encodeBound(projectId, COPY.id()), consumer)
        && takeRange(
            buffer,
            Table.encodeBound(projectId, ROWS.id() + 1),
            Table.encodeBound(projectId + 1, 0),
            consumer);
  }

  private static boolean takeSomeSavedRows(
      WriteBuffer buffer, MutableTables tables, Consumer<SnapshotEntry> consumer) {
    return takeRange(
        buffer,
        Table.encodeBound(tables.projectId(), ROWS.id()),
        Table.encodeBound(tables.projectId(), ROWS.id() + 1),
        row -> consumer.accept(Messages.parse(SnapshotEntry.parser(), row.getValue())));
  }

  /** Passes on and deletes the first rows of a range. Returns whether none is left. */
  private static boolean takeRange(
      WriteBuffer buffer, byte[] startKey, byte[] endKey, Consumer<SnapshotEntry> consumer) {
    List<SnapshotEntry> rows = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    BooleanSupplier withinLimits =
        () -> rows.size() < MAX_ROWS_PER_STEP && byteCount.get() < MAX_BYTES_PER_STEP;
    buffer.scan(
        startKey,
        endKey,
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
    for (SnapshotEntry row : rows) {
      buffer.delete(row.getKey().toByteArray());
      consumer.accept(row);
    }
    return withinLimits.getAsBoolean();
  }
}
