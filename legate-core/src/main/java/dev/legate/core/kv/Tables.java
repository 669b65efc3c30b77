package dev.legate.core.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Typed reads of one project's tables. Every shard key starts with the 8-byte project ID. */
public class Tables {
  private final KeyValueReader reader;
  private final long projectId;

  public Tables(KeyValueReader reader, long projectId) {
    this.reader = reader;
    this.projectId = projectId;
  }

  public final KeyValueReader reader() {
    return reader;
  }

  public final long projectId() {
    return projectId;
  }

  /** Returns whether the project has no key in any table. */
  public final boolean isEmpty() {
    List<byte[]> keys = new ArrayList<>();
    reader.scan(
        Table.encodeBound(projectId, 0),
        Table.encodeBound(projectId + 1, 0),
        ScanOrder.ASCENDING,
        (key, _) -> !keys.add(key));
    return keys.isEmpty();
  }

  public <V> Optional<V> find(Table<V> table, Key key) {
    return Optional.ofNullable(reader.get(table.encodeKey(projectId, key))).map(table::decodeValue);
  }

  /** Visits the values under {@code prefix} until the visitor returns false. */
  public final <V> void scan(Table<V> table, Key prefix, ScanOrder order, Predicate<V> visitor) {
    scanRange(table, prefix, prefix, order, visitor);
  }

  /** Visits the values from {@code firstKey} through the last key under {@code lastPrefix}. */
  public <V> void scanRange(
      Table<V> table, Key firstKey, Key lastPrefix, ScanOrder order, Predicate<V> visitor) {
    byte[] startKey = table.encodeKey(projectId, firstKey);
    byte[] endKey = incrementPrefix(table.encodeKey(projectId, lastPrefix));
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      reader.scan(startKey, endKey, order, (_, value) -> visitor.test(table.decodeValue(value)));
    }
  }

  public final <V> void forEach(Table<V> table, Consumer<V> visitor) {
    scan(
        table,
        Key.EMPTY,
        ScanOrder.ASCENDING,
        value -> {
          visitor.accept(value);
          return true;
        });
  }

  public final <V> List<V> list(Table<V> table, Key prefix) {
    return listRange(table, prefix, prefix, ScanOrder.ASCENDING, Integer.MAX_VALUE);
  }

  /** Returns at most {@code limit} values of the range that {@link #scanRange} visits. */
  public final <V> List<V> listRange(
      Table<V> table, Key firstKey, Key lastPrefix, ScanOrder order, int limit) {
    List<V> values = new ArrayList<>();
    if (limit > 0) {
      scanRange(
          table, firstKey, lastPrefix, order, value -> values.add(value) && values.size() < limit);
    }
    return values;
  }

  public final <V> Optional<V> findFirst(Table<V> table, Key prefix, ScanOrder order) {
    return listRange(table, prefix, prefix, order, 1).stream().findFirst();
  }

  /** Returns the smallest key that is greater than all keys with {@code prefix}. */
  private static byte[] incrementPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] bound = Arrays.copyOf(prefix, length);
    bound[length - 1]++;
    return bound;
  }
}
