package dev.legate.core.kv;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Uncommitted mutations over a base reader; reads see both. Dropping the buffer rolls them back.
 *
 * <p>Not thread-safe, and a scan's visitor must not write to the buffer.
 */
public final class WriteBuffer implements KeyValueReader, KeyValueWriter {
  private static final int MAX_DELETED_ROW_COUNT = 50_000;
  private static final int MAX_DELETED_BYTES = 64 << 20;

  private final KeyValueReader base;

  /** An empty value is a deletion. */
  private final NavigableMap<byte[], Optional<byte[]>> mutations =
      new TreeMap<>(Arrays::compareUnsigned);

  public WriteBuffer(KeyValueReader base) {
    this.base = base;
  }

  public boolean isEmpty() {
    return mutations.isEmpty();
  }

  public void clear() {
    mutations.clear();
  }

  /** Returns the written and deleted keys in [{@code startKey}, {@code endKey}). */
  public Iterable<byte[]> listMutatedKeys(byte[] startKey, byte[] endKey) {
    return mutations.subMap(startKey, endKey).keySet();
  }

  /** Replays the mutations in key order. */
  public void writeTo(KeyValueWriter writer) {
    mutations.forEach((key, value) ->
        value.ifPresentOrElse(bytes -> writer.put(key, bytes), () -> writer.delete(key)));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    mutations.put(key, Optional.of(value));
  }

  @Override
  public void delete(byte[] key) {
    mutations.put(key, Optional.empty());
  }

  /**
   * Deletes a bounded number of the first keys in [{@code startKey}, {@code endKey}).
   *
   * @return whether the range is now empty
   */
  @CanIgnoreReturnValue
  public boolean deleteRangeStart(byte[] startKey, byte[] endKey) {
    List<byte[]> keys = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    BooleanSupplier withinLimits =
        () -> keys.size() < MAX_DELETED_ROW_COUNT && byteCount.get() < MAX_DELETED_BYTES;
    scan(
        startKey,
        endKey,
        ScanOrder.ASCENDING,
        (key, value) -> {
          keys.add(key);
          byteCount.addAndGet((long) key.length + value.length);
          return withinLimits.getAsBoolean();
        });
    keys.forEach(this::delete);
    return withinLimits.getAsBoolean();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Optional<byte[]> mutation = mutations.get(key);
    return mutation == null ? base.get(key) : mutation.orElse(null);
  }

  @Override
  public void scan(
      byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
    var merge = new MergingVisitor(order.selectRange(mutations, startKey, endKey), order, visitor);
    base.scan(startKey, endKey, order, merge::visitBaseEntry);
    merge.visitMutationsThrough(null);
  }

  /** Interleaves the buffered mutations with a scan of the base. */
  private static final class MergingVisitor {
    private final PeekingIterator<Map.Entry<byte[], Optional<byte[]>>> mutations;
    private final ScanOrder order;
    private final BiPredicate<byte[], byte[]> visitor;
    private boolean active = true;

    MergingVisitor(
        NavigableMap<byte[], Optional<byte[]>> range,
        ScanOrder order,
        BiPredicate<byte[], byte[]> visitor) {
      this.mutations = Iterators.peekingIterator(range.entrySet().iterator());
      this.order = order;
      this.visitor = visitor;
    }

    boolean visitBaseEntry(byte[] key, byte[] value) {
      boolean shadowed = visitMutationsThrough(key);
      if (active && !shadowed) {
        active = visitor.test(key, value);
      }
      return active;
    }

    /** Returns whether a mutation of {@code lastKey} itself was consumed. Null has no bound. */
    boolean visitMutationsThrough(byte @Nullable [] lastKey) {
      boolean shadowed = false;
      while (active
          && mutations.hasNext()
          && (lastKey == null
              || order.compareKeys(requireNonNull(mutations.peek()).getKey(), lastKey) <= 0)) {
        Map.Entry<byte[], Optional<byte[]>> mutation = requireNonNull(mutations.next());
        shadowed = Arrays.equals(mutation.getKey(), lastKey);
        active =
            mutation.getValue().map(value -> visitor.test(mutation.getKey(), value)).orElse(true);
      }
      return shadowed;
    }
  }
}
