package dev.legate.testing.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** A thread-safe latency distribution in which a failure counts as infinitely slow. */
public final class Latencies {
  private static final long FAILURE_MICROS = TimeUnit.DAYS.toMicros(1);

  private final Histogram micros = new ConcurrentHistogram(FAILURE_MICROS, 3);
  private final AtomicLong failureCount = new AtomicLong();

  /** A timed action. It throws if the answer is wrong. */
  @FunctionalInterface
  public interface Operation {
    void run() throws IOException;
  }

  public void measure(Operation operation) {
    measureFrom(System.nanoTime(), operation);
  }

  /** Runs {@code operation} and records the time since {@code startNanos}. */
  public void measureFrom(long startNanos, Operation operation) {
    try {
      operation.run();
      recordLatency(Duration.ofNanos(System.nanoTime() - startNanos));
    } catch (IOException | RuntimeException | AssertionError e) {
      recordFailure(e.toString());
    }
  }

  public void recordLatency(Duration latency) {
    micros.recordValue(TimeUnit.MICROSECONDS.convert(latency));
  }

  public void recordFailure(String cause) {
    if (failureCount.getAndIncrement() == 0) {
      System.err.println("First failure: " + cause);
    }
    micros.recordValue(FAILURE_MICROS);
  }

  public void addAll(Latencies other) {
    micros.add(other.micros);
    failureCount.addAndGet(other.getFailureCount());
  }

  public long getCount() {
    return micros.getTotalCount();
  }

  public long countSlowerThan(Duration limit) {
    return micros.getCountBetweenValues(limit.toNanos() / 1000, FAILURE_MICROS);
  }

  public long getFailureCount() {
    return failureCount.get();
  }

  /** Returns the latency at {@code percentile}, from 0 to 100. */
  public double getMillis(double percentile) {
    long value = micros.getValueAtPercentile(percentile);
    return value >= FAILURE_MICROS ? Double.POSITIVE_INFINITY : value / 1000.0;
  }

  @Override
  public String toString() {
    return "n=%d failed=%d p50=%.1f p99=%.1f p99.9=%.1f ms"
        .formatted(getCount(), getFailureCount(), getMillis(50), getMillis(99), getMillis(99.9));
  }
}
