package dev.legate.cluster.raft;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * The silence after which this node takes a leader for lost. It grows while threads and heartbeats
 * are repeatedly late, because on a starved machine an election only adds to the load.
 */
final class ElectionTimeout {
  private static final int MAX_FACTOR = 10;
  private static final int DELAY_MARGIN_FACTOR = 4;
  private static final int WINDOW_SECONDS = 30;

  /** A single pause or cut can affect two adjacent seconds, and predicts no other. */
  private static final int IGNORED_SECOND_COUNT = 2;

  private final Duration minimum;
  private final Duration maximum;
  private final LongAccumulator longestDelayNanos = new LongAccumulator(Math::max, 0);
  private final Queue<Duration> delaysBySecond = EvictingQueue.create(WINDOW_SECONDS);
  private volatile Duration current;

  ElectionTimeout(Duration minimum) {
    this.minimum = minimum;
    maximum = minimum.multipliedBy(MAX_FACTOR);
    current = minimum;
  }

  Duration getCurrent() {
    return current;
  }

  Duration getMinimum() {
    return minimum;
  }

  /** Records how late a thread woke up, or a message of a live member arrived. */
  void recordDelay(long delayNanos) {
    // A longer delay is an outage, which no timeout should cover.
    if (delayNanos < maximum.toNanos()) {
      longestDelayNanos.accumulate(delayNanos);
    }
  }

  /** One thread must call this once a second. */
  void advanceWindow() {
    delaysBySecond.add(Duration.ofNanos(longestDelayNanos.getThenReset()));
    Duration delay =
        delaysBySecond.stream()
            .sorted(Comparator.reverseOrder())
            .skip(IGNORED_SECOND_COUNT)
            .findFirst()
            .orElse(Duration.ZERO);
    current =
        Comparators.max(minimum, Comparators.min(maximum, delay.multipliedBy(DELAY_MARGIN_FACTOR)));
  }
}
