package dev.legate.storage.cpu;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides how many processors all paced work may use together. It is a feedback controller on the
 * CPU time of the process, so it also accounts for what that work costs on other threads.
 */
final class CpuAllowance {
  static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** How long after a foreground request the node keeps processors free for the next one. */
  static final long CONTENTION_NANOS = Duration.ofSeconds(1).toNanos();

  /** The controller is stable while work costs less than {@code 2 / GAIN} times its charge. */
  private static final double GAIN = 0.4;

  private static final double MIN_PROCESSOR_FRACTION = 1.0 / 16;

  /** Lets a user with a quarter of a busy node's requests catch up after a pause. */
  private static final double MIN_FOREGROUND_FRACTION = 1.0 / 3;

  private final int processorCount;
  private final LongSupplier processCpuNanos;
  private double maxProcessors;
  private double targetUtilization;

  private long sampleNanos;
  private long sampleCpuNanos;
  private long chargedNanos;
  private long foregroundNanos;
  private double contendedProcessors;

  private String latestOwner = "";
  private long latestOwnerNanos;

  /** The time of the last foreground request that was not from {@code latestOwner}. */
  private long otherOwnerNanos;

  CpuAllowance(int processorCount, LongSupplier processCpuNanos, long nowNanos) {
    this.processorCount = processorCount;
    this.processCpuNanos = processCpuNanos;
    sampleNanos = nowNanos;
    sampleCpuNanos = processCpuNanos.getAsLong();
    contendedProcessors = MIN_PROCESSOR_FRACTION * processorCount;
    latestOwnerNanos = nowNanos - CONTENTION_NANOS;
    otherOwnerNanos = latestOwnerNanos;
    configure(processorCount, CpuScheduler.DEFAULT_TARGET_UTILIZATION);
  }

  synchronized void configure(int maxProcessorCount, double newTargetUtilization) {
    // Tasks that never had to sleep could keep every carrier thread to themselves.
    maxProcessors = Math.min(maxProcessorCount, 0.9 * processorCount);
    targetUtilization = newTargetUtilization;
  }

  synchronized void recordForeground(String owner, long costNanos, long nowNanos) {
    if (!owner.equals(latestOwner)) {
      latestOwner = owner;
      otherOwnerNanos = latestOwnerNanos;
    }
    latestOwnerNanos = nowNanos;
    foregroundNanos += costNanos;
  }

  synchronized void recordCharge(long costNanos) {
    chargedNanos += costNanos;
  }

  /** Returns whether anyone but {@code owner} has recently made a foreground request. */
  synchronized boolean isContended(String owner, long nowNanos) {
    return nowNanos - (owner.equals(latestOwner) ? otherOwnerNanos : latestOwnerNanos)
        < CONTENTION_NANOS;
  }

  /** Returns the processors for all paced work, of which {@code owner} gets a share. */
  synchronized double computeProcessors(String owner, long nowNanos) {
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      takeSample(nowNanos);
    }
    return isContended(owner, nowNanos)
        ? Math.min(contendedProcessors, maxProcessors)
        : maxProcessors;
  }

  private void takeSample(long nowNanos) {
    long cpuNanos = processCpuNanos.getAsLong();
    double elapsedNanos = (double) (nowNanos - sampleNanos);
    double spareProcessors =
        targetUtilization * processorCount - (cpuNanos - sampleCpuNanos) / elapsedNanos;
    // Owners that never wait are charged on top of the allowance, which must not raise it.
    double usedProcessors = Math.min(contendedProcessors, chargedNanos / elapsedNanos);
    double minProcessors =
        Math.max(
            MIN_PROCESSOR_FRACTION * processorCount,
            MIN_FOREGROUND_FRACTION * foregroundNanos / elapsedNanos);
    contendedProcessors = Math.max(minProcessors, usedProcessors + GAIN * spareProcessors);
    sampleNanos = nowNanos;
    sampleCpuNanos = cpuNanos;
    chargedNanos = 0;
    foregroundNanos = 0;
  }
}
