package dev.legate.federation.link;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Measures an amount per second over the last five seconds. Thread-safe. */
public final class RateMeter {
  private static final int BUCKET_COUNT = 5;
  private static final long BUCKET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The complete buckets of the window, and the current one. */
  private final long[] amounts = new long[BUCKET_COUNT + 1];

  private long currentBucket = Math.floorDiv(System.nanoTime(), BUCKET_NANOS);

  public synchronized void add(long amount) {
    amounts[advanceToCurrentIndex()] += amount;
  }

  public synchronized double getPerSecond() {
    int currentIndex = advanceToCurrentIndex();
    long total = Arrays.stream(amounts).sum() - amounts[currentIndex];
    return (double) total / BUCKET_COUNT;
  }

  /** Returns the amount of the busiest second. */
  synchronized long getPeakPerSecond() {
    advanceToCurrentIndex();
    return Longs.max(amounts);
  }

  @CanIgnoreReturnValue
  private int advanceToCurrentIndex() {
    long bucket = Math.floorDiv(System.nanoTime(), BUCKET_NANOS);
    for (long i = Math.max(currentBucket, bucket - amounts.length) + 1; i <= bucket; i++) {
      amounts[Math.floorMod(i, amounts.length)] = 0;
    }
    currentBucket = bucket;
    return Math.floorMod(bucket, amounts.length);
  }
}
