package dev.legate.storage.db;

import static dev.legate.storage.db.DatabaseOptions.TABLE_PREFIX_BYTES;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the ranges that a scan found empty, until their table is next written. A push asks for
 * a branch's reviews, a project's hooks and a user's notices, and there are mostly none.
 *
 * <p>Tables share versions by their hash. A version holds a sequence number that is not below that
 * of the last completed write to any of its tables, and the count of writes in progress.
 */
final class EmptyRangeCache {
  private static final int VERSION_COUNT = 1 << 16;
  private static final int RANGE_COUNT = 1 << 13;
  private static final int MAX_KEY_BYTES = 256;
  private static final int WRITER_COUNT_BITS = 12;
  private static final long WRITER_COUNT_MASK = (1 << WRITER_COUNT_BITS) - 1;

  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies the arrays or compares the records.
  private record EmptyRange(byte[] start, byte[] end, long version) {}

  private final AtomicLongArray versions = new AtomicLongArray(VERSION_COUNT);
  private final AtomicReferenceArray<@Nullable EmptyRange> ranges =
      new AtomicReferenceArray<>(RANGE_COUNT);
  private final LongSupplier latestSequence;

  EmptyRangeCache(LongSupplier latestSequence) {
    this.latestSequence = latestSequence;
  }

  /** Returns the index of the version of the table that has the encoded {@code key}. */
  static int computeVersionIndex(byte[] key) {
    return hashPrefix(key, Math.min(key.length, TABLE_PREFIX_BYTES), VERSION_COUNT);
  }

  /**
   * Runs {@code scan} unless the range is known to be empty at {@code sequence}.
   *
   * @param scan reads a range within one table, and returns whether it is empty
   */
  void scanUnlessEmpty(byte[] start, byte[] end, long sequence, BooleanSupplier scan) {
    long version = versions.get(computeVersionIndex(start));
    boolean isCurrent =
        (version & WRITER_COUNT_MASK) == 0 && version >>> WRITER_COUNT_BITS <= sequence;
    int index = hashPrefix(start, start.length, RANGE_COUNT);
    EmptyRange cached = ranges.get(index);
    if (isCurrent
        && cached != null
        && cached.version() == version
        && Arrays.equals(cached.start(), start)
        && Arrays.equals(cached.end(), end)) {
      return;
    }
    if (scan.getAsBoolean() && isCurrent && Math.max(start.length, end.length) <= MAX_KEY_BYTES) {
      ranges.set(index, new EmptyRange(start, end, version));
    }
  }

  /** Runs {@code write}, which changes only the tables of the distinct {@code versionIndexes}. */
  void writeTables(int[] versionIndexes, Runnable write) {
    for (int index : versionIndexes) {
      versions.incrementAndGet(index);
    }
    try {
      write.run();
    } finally {
      long sequence = latestSequence.getAsLong();
      for (int index : versionIndexes) {
        versions.accumulateAndGet(index, sequence, EmptyRangeCache::completeWrite);
      }
    }
  }

  /** Runs {@code write}, which may change any table. */
  void writeAndClear(Runnable write) {
    writeTables(IntStream.range(0, VERSION_COUNT).toArray(), write);
  }

  private static long completeWrite(long version, long sequence) {
    return Math.max(version, (sequence << WRITER_COUNT_BITS) | (version & WRITER_COUNT_MASK)) - 1;
  }

  private static int hashPrefix(byte[] key, int length, int bucketCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(key, 0, length);
    return (int) (checksum.getValue() % bucketCount);
  }
}
