package dev.legate.core.kv;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Typed reads of one project's tables. Every shard key starts with the 8-byte project ID. */
public class Tables {
  private static final int BATCH_SIZE = 256;

  private final KeyValueReader reader;
  private final long projectId;

  private static final class Range {
    private byte[] startKey;
    private final byte[] endKey;

    Range(byte[] startKey, byte[] endKey) {
      this.startKey = startKey;
      this.endKey = endKey;
    }

    boolean hasKeys() {
      return Arrays.compareUnsigned(startKey, endKey) < 0;
    }
  }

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
    byte[] shardKey = table.encodeKey(projectId, key);
    byte[] value = reader.get(shardKey);
    return value == null ? Optional.empty() : Optional.of(table.decodeRow(shardKey, value));
  }

  /** Visits the values under {@code prefix} until the visitor returns false. */
  public final <V> void scan(Table<V> table, Key prefix, ScanOrder order, Predicate<V> visitor) {
    scanRange(table, prefix, prefix, order, visitor);
  }

  /** Visits the values from {@code firstKey} through the last key under {@code lastPrefix}. */
  public final <V> void scanRange(
      Table<V> table, Key firstKey, Key lastPrefix, ScanOrder order, Predicate<V> visitor) {
    openRange(table, firstKey, lastPrefix)
        .ifPresent(range ->
            reader.scan(
                range.startKey,
                range.endKey,
                order,
                (_, value) -> visitor.test(table.decodeValue(value))));
  }

  public final <V> Stream<V> stream(Table<V> table, Key prefix) {
    return streamRange(table, prefix, prefix);
  }

  /** Streams the range that {@link #scanRange} visits, and holds one batch of it at a time. */
  public final <V> Stream<V> streamRange(Table<V> table, Key firstKey, Key lastPrefix) {
    return openRange(table, firstKey, lastPrefix)
        .map(range ->
            Stream.iterate(takeBatch(range), batch -> !batch.isEmpty(), _ -> takeBatch(range)))
        .orElseGet(Stream::empty)
        .flatMap(List::stream)
        .map(table::decodeValue);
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

  /** Visits all rows, each with the encoding of its {@link Key}. */
  public final <V> void forEachRow(Table<V> table, BiConsumer<ByteBuffer, V> visitor) {
    int keyOffset = table.encodeKey(projectId, Key.EMPTY).length;
    openRange(table, Key.EMPTY, Key.EMPTY)
        .ifPresent(range ->
            reader.scan(
                range.startKey,
                range.endKey,
                ScanOrder.ASCENDING,
                (key, value) -> {
                  visitor.accept(
                      ByteBuffer.wrap(key).position(keyOffset).slice(), table.decodeValue(value));
                  return true;
                }));
  }

  public final <V> List<V> list(Table<V> table, Key prefix) {
    return listRange(table, prefix, prefix, ScanOrder.ASCENDING, Integer.MAX_VALUE);
  }

  /** Returns at most {@code limit} values of the range that {@link #scanRange} visits. */
  public final <V> List<V> listRange(
      Table<V> table, Key firstKey, Key lastPrefix, ScanOrder order, int limit) {
    List<V> values = new ArrayList<>();
    if (limit > 0) {
      openRange(table, firstKey, lastPrefix)
          .ifPresent(range ->
              reader.collect(
                  range.startKey,
                  range.endKey,
                  order,
                  (_, value) -> values.add(table.decodeValue(value)) && values.size() < limit));
    }
    return values;
  }

  public final <V> Optional<V> findFirst(Table<V> table, Key prefix, ScanOrder order) {
    return listRange(table, prefix, prefix, order, 1).stream().findFirst();
  }

  /** Is called before each read of a range. */
  void trackRead(Table<?> table, Key firstKey, Key lastPrefix) {}

  private Optional<Range> openRange(Table<?> table, Key firstKey, Key lastPrefix) {
    trackRead(table, firstKey, lastPrefix);
    return Optional.of(
            new Range(
                table.encodeKey(projectId, firstKey),
                incrementPrefix(table.encodeKey(projectId, lastPrefix))))
        .filter(Range::hasKeys);
  }

  /** Returns the first values of {@code range}, and advances its start past them. */
  private List<byte[]> takeBatch(Range range) {
    List<byte[]> batch = new ArrayList<>();
    if (range.hasKeys()) {
      byte[] startKey = range.startKey;
      range.startKey = range.endKey;
      reader.collect(
          startKey,
          range.endKey,
          ScanOrder.ASCENDING,
          (key, value) -> {
            if (batch.size() == BATCH_SIZE) {
              range.startKey = key;
              return false;
            }
            return batch.add(value);
          });
    }
    return batch;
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
