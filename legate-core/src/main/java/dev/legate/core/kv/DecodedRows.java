package dev.legate.core.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the decoded form of a table's recently used rows. A hit needs equal bytes, so the cache
 * cannot change a result and needs no invalidation. Rows are immutable, so it needs no lock either.
 */
final class DecodedRows<V> {
  private static final int SLOT_COUNT = 256;
  private static final int MAX_VALUE_BYTES = 1024;

  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies the array or compares the records.
  private record Row<V>(byte[] encoded, V value) {}

  private final List<@Nullable Row<V>> slots =
      new ArrayList<>(Collections.<@Nullable Row<V>>nCopies(SLOT_COUNT, null));

  V getValue(byte[] key, byte[] encoded, Function<byte[], V> decoder) {
    Row<V> cached = slots.get(computeIndex(key));
    if (cached != null && Arrays.equals(cached.encoded(), encoded)) {
      return cached.value();
    }
    V value = decoder.apply(encoded);
    if (encoded.length <= MAX_VALUE_BYTES) {
      slots.set(computeIndex(key), new Row<>(encoded, value));
    }
    return value;
  }

  private static int computeIndex(byte[] key) {
    return Math.floorMod(Arrays.hashCode(key), SLOT_COUNT);
  }
}
