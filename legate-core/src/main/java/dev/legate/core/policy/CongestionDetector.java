package dev.legate.core.policy;

import java.util.Arrays;

/**
 * Compares the latency of a node's own writes while it receives backlog with their p99 before. It
 * keeps a cumulative sum of the slow writes beyond a tolerated fraction, so that it reacts to a
 * lasting slowdown or a long stall, but not to each garbage collection. Not thread-safe.
 */
public final class CongestionDetector {
  private static final int BASELINE_SAMPLE_COUNT = 1024;

  /** Keeps a short burst of slow writes from replacing the whole baseline. */
  private static final int BASELINE_SAMPLES_PER_INTERVAL = 16;

  private static final int MIN_BASELINE_SAMPLE_COUNT = 100;
  private static final double BASELINE_PERCENTILE = 0.99;
  private static final double TOLERATED_FACTOR = 1.25;

  /** A commit is a small part of a push, so users cannot notice an increase below this. */
  private static final long TOLERATED_MICROS = 10_000;

  /** Assumed by a node that has taken no write before the backlog. */
  private static final long DEFAULT_BASELINE_MICROS = 20_000;

  private static final double TOLERATED_SLOW_FRACTION = 0.03;
  private static final int SLOW_WRITES_PER_LEVEL = 5;

  /** Lets the limit follow a slowdown that the backlog did not cause, over several minutes. */
  private static final double LIMIT_GROWTH_FACTOR = 1.003;

  private final long[] baselineMicros = new long[BASELINE_SAMPLE_COUNT];
  private long baselineCount;
  private int intervalSampleCount;
  private boolean receivingBacklog;
  private boolean connected;
  private double limitMicros;
  private double excessSlowCount;

  public void addSample(long latencyMicros) {
    if (receivingBacklog) {
      excessSlowCount =
          Math.max(
              0, excessSlowCount + (latencyMicros > limitMicros ? 1 : 0) - TOLERATED_SLOW_FRACTION);
    } else if ((connected || baselineCount < MIN_BASELINE_SAMPLE_COUNT)
        && intervalSampleCount++ < BASELINE_SAMPLES_PER_INTERVAL) {
      // A site that is cut off does less work than it will have to do afterwards.
      baselineMicros[(int) (baselineCount++ % BASELINE_SAMPLE_COUNT)] = latencyMicros;
    }
  }

  /** Ends an interval, and returns the level of congestion that backlog caused, or 0 for none. */
  public int closeInterval(boolean nowReceivingBacklog, boolean nowConnected) {
    if (nowReceivingBacklog && !receivingBacklog) {
      limitMicros = computeBaselineMicros() * TOLERATED_FACTOR + TOLERATED_MICROS;
      excessSlowCount = 0;
    }
    receivingBacklog = nowReceivingBacklog;
    connected = nowConnected;
    intervalSampleCount = 0;
    int level = (int) (excessSlowCount / SLOW_WRITES_PER_LEVEL);
    if (level > 0) {
      excessSlowCount = 0;
      limitMicros *= LIMIT_GROWTH_FACTOR;
    }
    return level;
  }

  private long computeBaselineMicros() {
    long[] sorted = Arrays.stream(baselineMicros).limit(baselineCount).sorted().toArray();
    return sorted.length == 0
        ? DEFAULT_BASELINE_MICROS
        : sorted[(int) ((sorted.length - 1) * BASELINE_PERCENTILE)];
  }
}
