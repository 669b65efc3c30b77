package dev.legate.core.number;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.SiteState;

/**
 * IDs that are unique across the installation without a round trip, and fit a JSON number.
 *
 * <p>From the most significant of 53 bits: site index (5), incarnation (5), shard (10), counter
 * (33).
 */
public final class UniqueIds {
  public static final int MAX_SITE_COUNT = 1 << 5;
  public static final int MAX_SHARD_COUNT = 1 << 10;

  private static final int INCARNATION_COUNT = 1 << 5;
  private static final long COUNTER_LIMIT = 1L << 33;
  private static final Table<Long> COUNTER = Table.ofLongs(0x94);

  private UniqueIds() {}

  public static long allocate(MutableTables projectTables, SiteState site, int shardId) {
    MutableTables tables = projectTables.withProject(ShardView.SHARD_TABLES_ID);
    long counter = tables.find(COUNTER, Key.EMPTY).orElse(0L) + 1;
    checkInvariant(counter < COUNTER_LIMIT, "shard %d has used all of its IDs", shardId);
    tables.put(COUNTER, Key.EMPTY, counter);
    long prefix =
        ((long) site.getIndex() * INCARNATION_COUNT + site.getIncarnation()) * MAX_SHARD_COUNT
            + shardId;
    return prefix * COUNTER_LIMIT + counter;
  }
}
