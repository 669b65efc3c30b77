package dev.legate.core.kv;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one shard: keys in unsigned lexicographic order.
 *
 * <p>Implementations report a storage failure as {@link java.io.UncheckedIOException}, which the
 * state machine never converts to a refusal.
 */
public interface KeyValueReader {
  byte @Nullable [] get(byte[] key);

  /** Visits the entries in [{@code startKey}, {@code endKey}) until the visitor returns false. */
  void scan(byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor);

  /** Like {@link #scan}, for a visitor that retains every value in memory. */
  default void collect(
      byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
    scan(startKey, endKey, order, visitor);
  }
}
