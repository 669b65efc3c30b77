package dev.legate.cluster.health;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** The latest samples of one latency. */
final class LatencyWindow {
  private final Queue<Duration> samples;
  private final int rank;

  /** Estimates the latency as the value that {@code rank} of the last {@code sampleCount} reach. */
  LatencyWindow(int rank, int sampleCount) {
    this.rank = rank;
    samples = EvictingQueue.create(sampleCount);
  }

  synchronized void addSample(Duration latency) {
    samples.add(latency);
  }

  synchronized void clear() {
    samples.clear();
  }

  /** Returns 0 while there are too few samples. */
  synchronized long computeMicros() {
    return samples.stream()
        .sorted(Comparator.reverseOrder())
        .skip(rank - 1)
        .findFirst()
        .map(TimeUnit.MICROSECONDS::convert)
        .orElse(0L);
  }
}
