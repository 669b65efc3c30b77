package dev.legate.cluster.shard;

import com.google.protobuf.ByteString;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves a small table from the heap once it has been read often. A push of thousands of refs looks
 * each name and its ancestors up in several tables that are nearly empty. The base must not change
 * between two calls of {@link #clear}. Not thread-safe.
 */
final class SmallTableCache implements KeyValueReader {
  /** Ordinary writes stay below this, and pay only for a counter. */
  static final int MIN_TOTAL_READ_COUNT = 2000;

  static final int MIN_TABLE_READ_COUNT = 64;
  static final int MAX_TABLE_BYTES = 64 << 10;

  private static final int ROW_OVERHEAD_BYTES = 128;

  /** The project ID and the table ID. */
  private static final int TABLE_PREFIX_BYTES = Long.BYTES + 1;

  private final KeyValueReader base;
  private final Map<ByteString, CachedTable> tablesByPrefix = new HashMap<>();
  private long totalReadCount;

  private static final class CachedTable {
    final byte[] startKey;
    final byte[] endKey;
    long readCount;

    /** Null until the table is loaded, and if it is too large. */
    @Nullable MemoryStore rows;

    CachedTable(ByteString prefix) {
      ByteBuffer fields = prefix.asReadOnlyByteBuffer();
      startKey = prefix.toByteArray();
      endKey = Table.encodeBound(fields.getLong(), fields.get() + 1);
    }
  }

  SmallTableCache(KeyValueReader base) {
    this.base = base;
  }

  void clear() {
    tablesByPrefix.clear();
    totalReadCount = 0;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return selectReader(key, key).get(key);
  }

  @Override
  public void scan(
      byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
    selectReader(startKey, endKey).scan(startKey, endKey, order, visitor);
  }

  /** Counts a read of the range, and returns a reader that has all of its rows. */
  private KeyValueReader selectReader(byte[] startKey, byte[] endKey) {
    if (++totalReadCount < MIN_TOTAL_READ_COUNT || startKey.length < TABLE_PREFIX_BYTES) {
      return base;
    }
    CachedTable table =
        tablesByPrefix.computeIfAbsent(
            ByteString.copyFrom(startKey, 0, TABLE_PREFIX_BYTES), CachedTable::new);
    if (Arrays.compareUnsigned(endKey, table.endKey) > 0) {
      return base;
    }
    if (++table.readCount == MIN_TABLE_READ_COUNT) {
      table.rows = loadRows(table);
    }
    return table.rows == null ? base : table.rows;
  }

  private @Nullable MemoryStore loadRows(CachedTable table) {
    MemoryStore rows = new MemoryStore();
    AtomicLong byteCount = new AtomicLong();
    base.scan(
        table.startKey,
        table.endKey,
        ScanOrder.ASCENDING,
        (key, value) -> {
          rows.put(key, value);
          return byteCount.addAndGet((long) ROW_OVERHEAD_BYTES + key.length + value.length)
              <= MAX_TABLE_BYTES;
        });
    return byteCount.get() <= MAX_TABLE_BYTES ? rows : null;
  }
}
