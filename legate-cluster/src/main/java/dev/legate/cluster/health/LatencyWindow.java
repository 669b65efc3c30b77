package dev.legate.cluster.health;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The latest samples of one latency. */
final class LatencyWindow {
  private final int rank;
  private final long[] samplesMicros;
  private final long[] ascendingMicros;
  private int nextIndex;

  /** Estimates the latency as the value that {@code rank} of the last {@code sampleCount} reach. */
  LatencyWindow(int rank, int sampleCount) {
    this.rank = rank;
    samplesMicros = new long[sampleCount];
    ascendingMicros = new long[sampleCount];
  }

  synchronized void addSample(Duration latency) {
    long micros = TimeUnit.MICROSECONDS.convert(latency);
    ascendingMicros[Arrays.binarySearch(ascendingMicros, samplesMicros[nextIndex])] = micros;
    Arrays.sort(ascendingMicros);
    samplesMicros[nextIndex] = micros;
    nextIndex = (nextIndex + 1) % samplesMicros.length;
  }

  synchronized void clear() {
    Arrays.fill(samplesMicros, 0);
    Arrays.fill(ascendingMicros, 0);
  }

  /** Returns 0 while there are too few samples. */
  synchronized long computeMicros() {
    return ascendingMicros[ascendingMicros.length - rank];
  }
}
