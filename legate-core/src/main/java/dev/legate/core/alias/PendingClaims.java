package dev.legate.core.alias;

import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.BranchAlias;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The shard's index of the provisional branches of all sites. */
public final class PendingClaims {
  /**
   * For this long after the creation of a provisional branch, readers and webhooks wait for its
   * claim.
   */
  public static final Duration GRACE_PERIOD = Duration.ofSeconds(3);

  /** Keyed by (project ID, creation time, stored ref). */
  private static final Table<BranchAlias> BY_TIME = Table.ofMessages(0xeb, BranchAlias.parser());

  /** Keyed by (project ID, name, stored ref). */
  private static final Table<BranchAlias> BY_NAME = Table.ofMessages(0xec, BranchAlias.parser());

  private PendingClaims() {}

  /** A time far in the future stems from a wrong clock, and must not make anybody wait. */
  public static boolean isRecent(long createdAtMillis, long nowMillis) {
    return Math.abs(nowMillis - createdAtMillis) < GRACE_PERIOD.toMillis();
  }

  /** Returns the IDs of the shard's projects that have a provisional branch. */
  public static List<Long> listProjects(KeyValueReader shard) {
    Tables tables = new Tables(shard, ShardView.SHARD_TABLES_ID);
    List<Long> projectIds = new ArrayList<>();
    for (Optional<Long> next = findProjectFrom(tables, 0);
        next.isPresent();
        next = findProjectFrom(tables, next.get() + 1)) {
      projectIds.add(next.get());
    }
    return projectIds;
  }

  /** Returns the project's provisional branches from {@code timeMillis} on, oldest first. */
  public static List<BranchAlias> listSince(ProjectView view, long timeMillis) {
    Key project = Key.of(view.projectId());
    return openShard(view)
        .listRange(
            BY_TIME,
            project.add(Math.max(0, timeMillis)),
            project,
            ScanOrder.ASCENDING,
            Integer.MAX_VALUE);
  }

  /** Returns the provisional branches that this site must claim, oldest first. */
  public static List<BranchAlias> listOwn(ProjectView view) {
    return !view.exists() || view.isClosed()
        ? List.of()
        : listSince(view, 0).stream()
            .filter(alias -> view.leases().getOwner(alias.getStoredRef()).equals(view.site()))
            .toList();
  }

  /** Streams the provisional branches of all sites that claim {@code name}. */
  static Stream<BranchAlias> streamByName(ProjectView view, String name) {
    return openShard(view).stream(BY_NAME, Key.of(view.projectId()).add(name));
  }

  /** Streams those that claim a name in {@code directory}. */
  static Stream<BranchAlias> streamBelow(ProjectView view, String directory) {
    return openShard(view).stream(BY_NAME, Key.of(view.projectId()).addPrefix(directory + "/"));
  }

  private static Tables openShard(ProjectView view) {
    return new Tables(view.tables().reader(), ShardView.SHARD_TABLES_ID);
  }

  /** Rebuilds the entries of a project that arrived without records, or removes them. */
  public static void setIndexed(MutableTables project, boolean indexed) {
    MutableTables shard = project.withProject(ShardView.SHARD_TABLES_ID);
    shard
        .list(BY_TIME, Key.of(project.projectId()))
        .forEach(alias -> update(project, alias, false));
    if (indexed) {
      project.list(AliasView.BY_STORED_REF, Key.EMPTY).stream()
          .filter(alias -> alias.getState() == BranchAlias.State.PROVISIONAL)
          .forEach(alias -> update(project, alias, true));
    }
  }

  static void update(MutableTables project, BranchAlias alias, boolean pending) {
    MutableTables shard = project.withProject(ShardView.SHARD_TABLES_ID);
    Key key = Key.of(project.projectId());
    BranchAlias entry = alias.toBuilder().setProjectId(project.projectId()).build();
    shard.putOrDelete(
        BY_TIME, key.add(alias.getCreatedAtMillis()).add(alias.getStoredRef()), entry, pending);
    shard.putOrDelete(BY_NAME, key.add(alias.getName()).add(alias.getStoredRef()), entry, pending);
  }

  private static Optional<Long> findProjectFrom(Tables shard, long projectId) {
    return shard.listRange(BY_TIME, Key.of(projectId), Key.EMPTY, ScanOrder.ASCENDING, 1).stream()
        .findFirst()
        .map(BranchAlias::getProjectId);
  }
}
