package dev.legate.core.rescue;

import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import java.util.function.Consumer;

/**
 * What a rejoining site had received from a lost primary when its saved copy returned. It can be
 * the last copy of those records, so it stays until the next primary, or the promoted site itself,
 * has rescued it.
 */
public final class DeferredOrphans {
  /** Site-local, in the order of their rescue. It is no part of a copy that is saved or cleared. */
  public static final Table<Orphan> ORPHANS = Table.ofMessages(0xe2, Orphan.parser());

  private DeferredOrphans() {}

  public static boolean exists(ProjectView view) {
    return view.tables().findFirst(ORPHANS, Key.EMPTY, ScanOrder.ASCENDING).isPresent();
  }

  /** Visits the deferred orphans whose records a primary at {@code received} lacks. */
  static void forEachMissing(ProjectView copy, VersionVector received, Consumer<Orphan> visitor) {
    copy.tables()
        .forEach(
            ORPHANS,
            orphan -> {
              // An orphan without an actor is a row that names no record.
              if (!orphan.hasActor()
                  || !VersionVectors.covers(received, orphan.getSite(), orphan.getSequence())) {
                visitor.accept(orphan);
              }
            });
  }

  /** Deletes a bounded number of a project's deferred orphans, and returns whether none is left. */
  public static boolean deleteSomeOrphans(WriteBuffer buffer, MutableTables tables) {
    return buffer.deleteRangeStart(
        Table.encodeBound(tables.projectId(), ORPHANS.id()),
        Table.encodeBound(tables.projectId(), ORPHANS.id() + 1));
  }
}
