package dev.legate.storage.admission;

import java.time.Duration;

/**
 * The load of this process during one interval.
 *
 * @param utilization its CPU time, as a fraction of what its processors offer
 * @param schedulingDelay how long a runnable virtual thread waited for a processor
 */
record LoadSample(Duration interval, double utilization, Duration schedulingDelay) {
  /** Below the target of any {@link RequestKind}, so that background work yields first. */
  private static final Duration MAX_IDLE_DELAY = Duration.ofMillis(2);

  /** A push's p99 starts to rise above this, long before the scheduling delay does. */
  private static final double MAX_IDLE_UTILIZATION = 0.5;

  boolean isDelayed() {
    return schedulingDelay.compareTo(MAX_IDLE_DELAY) > 0;
  }

  /** Returns false also if other processes keep this one from using its processors. */
  boolean hasIdleProcessors() {
    return utilization < MAX_IDLE_UTILIZATION && !isDelayed();
  }

  /**
   * Returns whether this process itself delays its threads. If others keep it from using its
   * processors, doing less would not shorten the delay.
   */
  boolean isCongested(Duration targetDelay, double minUtilization) {
    return utilization > minUtilization && schedulingDelay.compareTo(targetDelay) > 0;
  }
}
