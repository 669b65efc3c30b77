package dev.legate.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.LimitedReader;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SmallTableCacheTest {
  private static final int WARM_UP_READ_COUNT =
      SmallTableCache.MIN_TOTAL_READ_COUNT + SmallTableCache.MIN_TABLE_READ_COUNT;

  private final MemoryStore store = new MemoryStore();

  @Test
  void readsLikeItsBaseWithinAndAcrossSmallAndLargeTables() {
    int[] tableIds = {0x01, 0x02, 0x03, 0x7f, 0x80, 0xfe, 0xff};
    for (int tableId : tableIds) {
      for (int suffix = 0; suffix < 256 && tableId != 0x03; suffix += 16) {
        store.put(
            encodeKey(tableId, suffix),
            new byte[tableId == 0x02 ? SmallTableCache.MAX_TABLE_BYTES / 15 : 1]);
      }
    }
    var cache = new SmallTableCache(store);
    var random = new Random(1);

    for (int count = 0; count < 3 * WARM_UP_READ_COUNT; count++) {
      int tableId = tableIds[random.nextInt(tableIds.length)];
      int suffix = random.nextInt(128);
      byte[] startKey = encodeKey(tableId, suffix);
      byte[] endKey =
          random.nextBoolean()
              ? encodeKey(tableId, suffix + 100)
              : random.nextBoolean() && tableId < 0xff
                  ? Table.encodeBound(1, tableId + 1)
                  : Table.encodeBound(2, 0);
      ScanOrder order = random.nextBoolean() ? ScanOrder.ASCENDING : ScanOrder.DESCENDING;
      assertThat(cache.get(startKey)).isEqualTo(store.get(startKey));
      assertThat(listFirstKeys(cache, startKey, endKey, order))
          .isEqualTo(listFirstKeys(store, startKey, endKey, order));
    }
  }

  @Test
  void readsASmallTableFromItsBaseOnlyAgainAfterAClear() {
    var countedStore = new LimitedReader(store);
    var cache = new SmallTableCache(countedStore);
    byte[] key = encodeKey(0x01, 0);
    for (int count = 0; count < WARM_UP_READ_COUNT; count++) {
      assertThat(cache.get(key)).isNull();
    }
    long baseReadCount = countedStore.getRowCount();

    assertThat(cache.get(encodeKey(0x01, 1))).isNull();
    assertThat(countedStore.getRowCount()).isEqualTo(baseReadCount);

    store.put(key, new byte[] {1});
    cache.clear();
    assertThat(cache.get(key)).containsExactly(1);
  }

  private static byte[] encodeKey(int tableId, int suffix) {
    return Bytes.concat(Table.encodeBound(1, tableId), new byte[] {(byte) suffix});
  }

  private static List<String> listFirstKeys(
      KeyValueReader reader, byte[] startKey, byte[] endKey, ScanOrder order) {
    List<String> keys = new ArrayList<>();
    reader.scan(
        startKey,
        endKey,
        order,
        (key, _) -> keys.add(HexFormat.of().formatHex(key)) && keys.size() < 4);
    return keys;
  }
}
