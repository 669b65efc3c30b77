package dev.legate.core.review;

import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.ReviewFeedEntry;
import java.util.List;

/**
 * A shard's reviews in the order of their last change, each listed once.
 *
 * <p>A derived index needs only its position in the feed to catch up after any restart, and reads
 * it from the start to rebuild. The feed is the same on all nodes of a site, and never leaves it.
 */
public final class ReviewFeed {
  private static final int MAX_REMOVED_COUNT = 10_000;

  /** Shard-wide, keyed by position. */
  private static final Table<ReviewFeedEntry> ENTRIES =
      Table.ofMessages(0xa2, ReviewFeedEntry.parser());

  /** Shard-wide, one row. */
  private static final Table<Long> LAST_POSITION = Table.ofLongs(0xa3);

  /** In each project, keyed by review number. */
  private static final Table<Long> POSITIONS = Table.ofLongs(0xa4);

  private final Tables tables;

  public ReviewFeed(KeyValueReader shard) {
    this.tables = new Tables(shard, ShardView.SHARD_TABLES_ID);
  }

  public long getLastPosition() {
    return tables.find(LAST_POSITION, Key.EMPTY).orElse(0L);
  }

  public List<ReviewFeedEntry> listAfter(long position, int limit) {
    return tables.listRange(ENTRIES, Key.of(position + 1), Key.EMPTY, ScanOrder.ASCENDING, limit);
  }

  /** Returns a position that grows with every change of the review, also by a snapshot. */
  public static long getPosition(Tables project, int number) {
    return Math.max(
        project.find(POSITIONS, Key.of(number)).orElse(0L),
        project.find(POSITIONS, Key.of(0)).orElse(0L));
  }

  /** Announces a project whose reviews were replaced without records, as by a snapshot. */
  public static void appendProject(MutableTables project) {
    append(project, 0);
  }

  /** Returns whether a project's row with {@code key} is meaningful only in its present shard. */
  public static boolean isPositionKey(byte[] key) {
    return POSITIONS.findLeadingNumber(key).isPresent();
  }

  /** Tells an index that a project has entered or left the shard. */
  static void announceIfReviewed(MutableTables project) {
    if (project.findFirst(ReviewTables.REVIEWS, Key.EMPTY, ScanOrder.ASCENDING).isPresent()) {
      appendProject(project);
    }
  }

  /** Removes a bounded number of a purged project's reviews, and returns whether none is left. */
  public static boolean removeSomeReviews(MutableTables project) {
    MutableTables shard = project.withProject(ShardView.SHARD_TABLES_ID);
    List<Long> positions =
        project.listRange(POSITIONS, Key.of(1), Key.EMPTY, ScanOrder.ASCENDING, MAX_REMOVED_COUNT);
    List<ReviewFeedEntry> entries =
        positions.stream()
            .flatMap(position -> shard.find(ENTRIES, Key.of(position)).stream())
            .toList();
    for (ReviewFeedEntry entry : entries) {
      project.delete(POSITIONS, Key.of(entry.getNumber()));
      shard.delete(ENTRIES, Key.of(entry.getPosition()));
    }
    return entries.size() < MAX_REMOVED_COUNT;
  }

  static void append(MutableTables project, int number) {
    MutableTables shard = project.withProject(ShardView.SHARD_TABLES_ID);
    long position = shard.find(LAST_POSITION, Key.EMPTY).orElse(0L) + 1;
    project
        .find(POSITIONS, Key.of(number))
        .ifPresent(previous -> shard.delete(ENTRIES, Key.of(previous)));
    project.put(POSITIONS, Key.of(number), position);
    shard.put(LAST_POSITION, Key.EMPTY, position);
    shard.put(
        ENTRIES,
        Key.of(position),
        ReviewFeedEntry.newBuilder()
            .setPosition(position)
            .setProjectId(project.projectId())
            .setNumber(number)
            .build());
  }
}
