package dev.legate.core.rescue;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RescueMarker;
import java.util.List;
import java.util.Optional;

/** Makes a rescue idempotent. The rows are replicated, so they hold at a later primary too. */
public final class RescueMarkers {
  /** Keyed by {@code RescueMarker.id}; the value is its {@code copy_id}. */
  private static final Table<Long> MARKERS = Table.ofLongs(0x64);

  private RescueMarkers() {}

  public static boolean contains(ProjectView view, String id) {
    return findCopyId(view, id).isPresent();
  }

  public static Optional<Long> findCopyId(ProjectView view, String id) {
    return view.tables().find(MARKERS, Key.of(id));
  }

  static List<Long> listCopyIds(ProjectView view, String idPrefix) {
    return view.tables().list(MARKERS, Key.ofPrefix(idPrefix));
  }

  public static void emit(CommandContext context, String id, long copyId) {
    context.emit(
        Change.newBuilder().setRescueMarker(RescueMarker.newBuilder().setId(id).setCopyId(copyId)));
  }

  /** Emits the first change of the record that rescues {@code orphan}. */
  static void emitFirst(CommandContext context, Orphan orphan) {
    context.emit(
        Change.newBuilder()
            .setRescueMarker(
                RescueMarker.newBuilder()
                    .setId(orphan.getId())
                    .setMissedRevocationVersion(orphan.getMissedRevocationVersion())));
  }

  /**
   * Returns the catalog version that has authorized {@code record}. That of a rescue precedes the
   * revocations which its orphan has missed.
   */
  public static long getAuthorizingVersion(ProjectRecord record) {
    long missedVersion =
        record.getChangesCount() == 0
            ? 0
            : record.getChanges(0).getRescueMarker().getMissedRevocationVersion();
    return missedVersion == 0 ? record.getCatalogVersion() : missedVersion - 1;
  }

  public static void apply(ChangeContext context, RescueMarker marker) {
    context.checkFromPrimary("a rescue");
    context.tables().put(MARKERS, Key.of(marker.getId()), marker.getCopyId());
  }
}
