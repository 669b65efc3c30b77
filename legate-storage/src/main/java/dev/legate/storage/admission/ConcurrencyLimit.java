package dev.legate.storage.admission;

import java.time.Duration;

/** Decides how many requests of one kind may run at once, from the node's scheduling delay. */
final class ConcurrencyLimit {
  private static final int MAX_TO_INITIAL_RATIO = 32;
  private static final int INITIAL_TO_MIN_RATIO = 4;
  private static final double MIN_DECREASE_FACTOR = 0.7;
  private static final double MAX_DECREASE_FACTOR = 0.9;
  private static final double BUSY_INCREASE_FACTOR = 1.15;
  private static final double IDLE_INCREASE_FACTOR = 2;
  private static final int EXHAUSTED_SAMPLE_COUNT = 10;

  /** Beyond this, a further slot adds only delay. */
  private static final double SATURATED_UTILIZATION = 0.93;

  private static final int SATURATED_DELAY_DIVISOR = 2;

  private final Duration targetDelay;
  private final double targetUtilization;
  private final double initialLimit;
  private final double maxLimit;
  private double limit;
  private int samplesSinceCongestion = EXHAUSTED_SAMPLE_COUNT;

  ConcurrencyLimit(RequestKind kind, int processorCount, double targetUtilization) {
    this.targetUtilization = targetUtilization;
    targetDelay = kind.targetDelay;
    initialLimit = kind.initialSlotsPerProcessor * processorCount;
    maxLimit = MAX_TO_INITIAL_RATIO * initialLimit;
    limit = initialLimit;
  }

  int getSlotCount() {
    return (int) limit;
  }

  /** Returns whether a queue would persist, because the limit cannot grow much further. */
  boolean isExhausted() {
    return samplesSinceCongestion < EXHAUSTED_SAMPLE_COUNT || limit == maxLimit;
  }

  boolean isInitial() {
    return limit == initialLimit;
  }

  /** {@code peakCount} is the most requests that ran or waited during {@code sample}. */
  void update(LoadSample sample, int peakCount) {
    samplesSinceCongestion = Math.min(samplesSinceCongestion + 1, EXHAUSTED_SAMPLE_COUNT);
    boolean isBusy = sample.utilization() > targetUtilization;
    Duration maxDelay =
        sample.utilization() > SATURATED_UTILIZATION
            ? targetDelay.dividedBy(SATURATED_DELAY_DIVISOR)
            : targetDelay;
    if (sample.isCongested(maxDelay, targetUtilization)) {
      samplesSinceCongestion = 0;
      double factor = (double) maxDelay.toNanos() / sample.schedulingDelay().toNanos();
      limit *= Math.clamp(factor, MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR);
    } else if (peakCount > limit) {
      limit *= isBusy ? BUSY_INCREASE_FACTOR : IDLE_INCREASE_FACTOR;
    } else {
      // An unused limit would let the start of the next overload through, as would a lull in one.
      double floor = isExhausted() ? Math.min(limit, initialLimit) : initialLimit;
      limit = Math.max(floor, Math.min(limit, 2.0 * peakCount));
    }
    limit = Math.clamp(limit, initialLimit / INITIAL_TO_MIN_RATIO, maxLimit);
  }
}
