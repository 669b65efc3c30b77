package dev.legate.core.site;

import dev.legate.core.ChangeContext;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.WriteStamp;

/**
 * The logical times of a project's seals, promotions and admissions. A counter that spans one of
 * them, such as a review's revision number, may have other values in an orphan's history.
 */
public final class ForkTimes {
  private static final Table<Long> LOGICAL_TIMES = Table.ofLongs(0x65);

  private ForkTimes() {}

  public static boolean hasForkBetween(ProjectView view, WriteStamp earlier, WriteStamp later) {
    return view.tables().list(LOGICAL_TIMES, Key.EMPTY).stream()
        .anyMatch(time -> earlier.getLogicalTime() < time && time < later.getLogicalTime());
  }

  static void addFork(ChangeContext context) {
    long logicalTime = context.record().getLogicalTime();
    context.tables().put(LOGICAL_TIMES, Key.of(logicalTime), logicalTime);
  }
}
