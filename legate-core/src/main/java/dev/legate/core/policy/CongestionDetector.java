package dev.legate.core.policy;

import java.util.Arrays;

/**
 * Compares the latency of a node's own writes while it receives backlog with their latency before.
 * Not thread-safe.
 */
public final class CongestionDetector {
  private static final int MAX_SAMPLE_COUNT = 1024;
  private static final double PERCENTILE = 0.9;
  private static final double TOLERATED_FACTOR = 1.5;

  /** A commit is a small part of a push, so users cannot notice an increase below this. */
  private static final long TOLERATED_MICROS = 10_000;

  private static final double BASELINE_WEIGHT = 0.05;

  /** Lets the baseline follow a slowdown that the backlog did not cause, over several minutes. */
  private static final double DRAINING_BASELINE_WEIGHT = 0.001;

  private final long[] sampleMicros = new long[MAX_SAMPLE_COUNT];
  private int sampleCount;
  private double baselineMicros;

  public void addSample(long latencyMicros) {
    if (sampleCount < MAX_SAMPLE_COUNT) {
      sampleMicros[sampleCount++] = latencyMicros;
    }
  }

  /** Ends an interval, and returns whether backlog slowed the writes in it. */
  public boolean closeInterval(boolean receivingBacklog) {
    if (sampleCount == 0) {
      return false;
    }
    Arrays.sort(sampleMicros, 0, sampleCount);
    long latencyMicros = sampleMicros[(int) ((sampleCount - 1) * PERCENTILE)];
    sampleCount = 0;
    boolean congested =
        receivingBacklog && latencyMicros > baselineMicros * TOLERATED_FACTOR + TOLERATED_MICROS;
    double weight = receivingBacklog ? DRAINING_BASELINE_WEIGHT : BASELINE_WEIGHT;
    baselineMicros += (latencyMicros - baselineMicros) * (baselineMicros == 0 ? 1 : weight);
    return congested;
  }
}
