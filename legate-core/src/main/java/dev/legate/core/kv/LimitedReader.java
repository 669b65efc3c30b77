package dev.legate.core.kv;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one command reads, and refuses it past a limit. Separate limits on reviews, comments
 * and refs multiply within a command; this one bounds their product.
 */
public final class LimitedReader implements KeyValueReader {
  private static final int MAX_ROW_COUNT = 1_000_000;
  private static final int MAX_BYTES = 64 << 20;

  private final KeyValueReader base;
  private long rowCount;
  private long byteCount;

  public LimitedReader(KeyValueReader base) {
    this.base = base;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  public boolean isLimitExceeded() {
    return rowCount > MAX_ROW_COUNT || byteCount > MAX_BYTES;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = base.get(key);
    countRow(key.length + (value == null ? 0 : value.length));
    return value;
  }

  @Override
  public void scan(
      byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
    base.scan(
        startKey,
        endKey,
        order,
        (key, value) -> {
          countRow(key.length + value.length);
          return visitor.test(key, value);
        });
  }

  private void countRow(int rowBytes) {
    rowCount++;
    byteCount += rowBytes;
    if (isLimitExceeded()) {
      throw new RefusedException(
          Code.INVALID,
          "the request reads more than %d rows or %d MiB of stored data; split it into smaller ones"
              .formatted(MAX_ROW_COUNT, MAX_BYTES >> 20));
    }
  }
}
