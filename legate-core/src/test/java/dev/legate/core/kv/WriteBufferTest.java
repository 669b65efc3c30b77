package dev.legate.core.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class WriteBufferTest {
  private static final Table<Long> TABLE = Table.ofLongs(1);

  /** A negative mutation deletes its key. */
  @Property(seed = "1")
  void scansLikeCommittedStore(
      @ForAll @Size(max = 12) List<@IntRange(min = 1, max = 12) Integer> baseKeys,
      @ForAll @Size(max = 12) List<@IntRange(min = -12, max = 12) Integer> mutations,
      @ForAll ScanOrder order,
      @ForAll @IntRange(max = 12) int limit) {
    MemoryStore store = new MemoryStore();
    baseKeys.forEach(
        key -> store.put(TABLE.encodeKey(1, Key.of(key)), TABLE.encodeValue((long) key)));
    WriteBuffer buffer = new WriteBuffer(store);
    MutableTables tables = new MutableTables(buffer, 1);
    for (int mutation : mutations) {
      if (mutation < 0) {
        tables.delete(TABLE, Key.of(-mutation));
      } else {
        tables.put(TABLE, Key.of(mutation), mutation + 100L);
      }
    }

    List<Long> buffered = tables.listRange(TABLE, Key.of(2), Key.of(10), order, limit);
    buffer.writeTo(store);

    assertThat(buffered)
        .isEqualTo(new Tables(store, 1).listRange(TABLE, Key.of(2), Key.of(10), order, limit));
  }
}
