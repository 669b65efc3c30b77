package dev.legate.federation.link;

import java.time.Duration;
import java.util.Arrays;

/** Measures an amount per second over a sliding window. Thread-safe. */
public final class RateMeter {
  private static final int BUCKET_COUNT = 10;

  private final long bucketNanos;

  /** The complete buckets of the window, and the current one. */
  private final long[] amounts = new long[BUCKET_COUNT + 1];

  private long currentBucket;

  public RateMeter(Duration window) {
    bucketNanos = window.toNanos() / BUCKET_COUNT;
    currentBucket = Math.floorDiv(System.nanoTime(), bucketNanos);
  }

  public synchronized void add(long amount) {
    amounts[advanceToCurrentIndex()] += amount;
  }

  public synchronized double getPerSecond() {
    int currentIndex = advanceToCurrentIndex();
    long total = Arrays.stream(amounts).sum() - amounts[currentIndex];
    return total * 1e9 / (bucketNanos * BUCKET_COUNT);
  }

  private int advanceToCurrentIndex() {
    long bucket = Math.floorDiv(System.nanoTime(), bucketNanos);
    for (long i = Math.max(currentBucket, bucket - amounts.length) + 1; i <= bucket; i++) {
      amounts[Math.floorMod(i, amounts.length)] = 0;
    }
    currentBucket = bucket;
    return Math.floorMod(bucket, amounts.length);
  }
}
