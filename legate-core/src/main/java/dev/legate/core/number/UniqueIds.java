package dev.legate.core.number;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import com.google.common.collect.Streams;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.SiteState;
import dev.legate.core.site.Incarnations;
import java.util.ArrayList;
import java.util.List;

/**
 * IDs that are unique across the installation without a round trip, and fit a JSON number.
 *
 * <p>From the most significant of 53 bits: site index (5), incarnation (10), shard (10), counter
 * (28). An incarnation with the site's first stream has 5 bits, and leaves the others to the
 * counter.
 */
public final class UniqueIds {
  public static final int MAX_SITE_COUNT = 1 << 5;
  public static final int MAX_SHARD_COUNT = 1 << 10;

  private static final int SHARD_BITS = 10;
  private static final int INCARNATION_BITS = 10;
  private static final int COUNTER_BITS = 28;
  private static final int FIRST_STREAM_EXTRA_BITS = 5;

  /** Formats before 6 issued IDs for this many incarnations. */
  private static final int FIRST_STREAM_INCARNATION_COUNT = 21;

  /** A counter reserves this many IDs at the witness with one write. */
  public static final int BLOCK_SIZE = 1024;

  private static final Table<Long> COUNTER = Table.ofLongs(0x94);

  private UniqueIds() {}

  public static long allocate(MutableTables projectTables, SiteState site, int shardId) {
    MutableTables tables = projectTables.withProject(ShardView.SHARD_TABLES_ID);
    int extraBits = countExtraCounterBits(site);
    Key key = extraBits > 0 ? Key.EMPTY : Key.of(site.getIncarnation());
    long counter = tables.find(COUNTER, key).orElse(0L) + 1;
    int counterBits = COUNTER_BITS + extraBits;
    checkInvariant(counter < 1L << counterBits, "shard %d has used all of its IDs", shardId);
    tables.put(COUNTER, key, counter);
    return ((long) computePrefix(site) << (SHARD_BITS + COUNTER_BITS))
        + ((long) shardId << counterBits)
        + counter;
  }

  /** Returns whether a counter is in a later block in {@code buffer} than in its {@code base}. */
  public static boolean entersBlock(WriteBuffer buffer, KeyValueReader base) {
    return Streams.stream(buffer.listMutatedKeys(encodeBound(0), encodeBound(1)))
        .map(UniqueIds::decodeKey)
        .anyMatch(key -> readBlockEnd(buffer, key) > readBlockEnd(base, key));
  }

  /** Skips the rest of each counter's block, which a lost part of the log may have issued. */
  public static void skipBlocks(WriteBuffer buffer) {
    List<Key> keys = new ArrayList<>();
    buffer.scan(
        encodeBound(0), encodeBound(1), ScanOrder.ASCENDING, (key, _) -> keys.add(decodeKey(key)));
    MutableTables tables = new MutableTables(buffer, ShardView.SHARD_TABLES_ID);
    keys.forEach(key -> tables.put(COUNTER, key, readBlockEnd(buffer, key)));
  }

  private static long readBlockEnd(KeyValueReader shard, Key key) {
    long counter = new Tables(shard, ShardView.SHARD_TABLES_ID).find(COUNTER, key).orElse(0L);
    return Math.ceilDiv(counter, BLOCK_SIZE) * BLOCK_SIZE;
  }

  private static byte[] encodeBound(int tableOffset) {
    return Table.encodeBound(ShardView.SHARD_TABLES_ID, COUNTER.id() + tableOffset);
  }

  private static Key decodeKey(byte[] shardKey) {
    return shardKey.length == encodeBound(0).length
        ? Key.EMPTY
        : Key.of(COUNTER.findLeadingNumber(shardKey).orElseThrow());
  }

  /** Returns 15 bits that identify the site and its incarnation. */
  public static int computePrefix(SiteState site) {
    int ordinal = Incarnations.toOrdinal(site.getIncarnation());
    return (site.getIndex() << INCARNATION_BITS)
        + (ordinal == 0
            ? site.getIncarnation() << FIRST_STREAM_EXTRA_BITS
            : (FIRST_STREAM_INCARNATION_COUNT << FIRST_STREAM_EXTRA_BITS) + ordinal - 1);
  }

  /** Returns how many low bits of {@link #computePrefix} are zero, and free for a counter. */
  public static int countExtraCounterBits(SiteState site) {
    return Incarnations.toOrdinal(site.getIncarnation()) == 0 ? FIRST_STREAM_EXTRA_BITS : 0;
  }

  /** Returns whether {@code site} has issued the project ID {@code id} in this incarnation. */
  public static boolean isIssuedBy(long id, SiteState site) {
    return id >> (SHARD_BITS + COUNTER_BITS) == computePrefix(site);
  }
}
