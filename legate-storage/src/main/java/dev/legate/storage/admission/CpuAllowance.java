package dev.legate.storage.admission;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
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

  /** {@code otherOwnerNanos} is the time of the last such request that another owner made. */
  private record ForegroundRequest(String owner, long nanos, long otherOwnerNanos) {
    long getLatestNanosExcept(String excludedOwner) {
      return owner.equals(excludedOwner) ? otherOwnerNanos : nanos;
    }
  }

  final AtomicInteger waitingOwnerCount = new AtomicInteger();

  /** The time for which owners have been waiting, summed over the owners. */
  final LongAdder delayNanos = new LongAdder();

  private final int processorCount;
  private final LongSupplier processCpuNanos;
  private final double maxProcessors;
  private final double targetUtilization;

  // Foreground requests use only these two, and so take no lock.
  private final LongAdder foregroundNanos = new LongAdder();
  private final AtomicReference<ForegroundRequest> latestRequest;

  private long sampleNanos;
  private long sampleCpuNanos;
  private long chargedNanos;
  private double contendedProcessors;

  CpuAllowance(
      AdmissionConfig config, int processorCount, LongSupplier processCpuNanos, long nowNanos) {
    this.processorCount = processorCount;
    this.processCpuNanos = processCpuNanos;
    sampleNanos = nowNanos;
    sampleCpuNanos = processCpuNanos.getAsLong();
    contendedProcessors = MIN_PROCESSOR_FRACTION * processorCount;
    long idleNanos = nowNanos - CONTENTION_NANOS;
    latestRequest = new AtomicReference<>(new ForegroundRequest("", idleNanos, idleNanos));
    // Tasks that never had to sleep could keep every carrier thread to themselves.
    maxProcessors = Math.min(config.maxPacedProcessors(), 0.9 * processorCount);
    targetUtilization = config.targetUtilization();
  }

  void recordForeground(String owner, long costNanos, long nowNanos) {
    latestRequest.updateAndGet(
        latest -> new ForegroundRequest(owner, nowNanos, latest.getLatestNanosExcept(owner)));
    foregroundNanos.add(costNanos);
  }

  synchronized void recordCharge(long costNanos) {
    chargedNanos += costNanos;
  }

  /** Returns whether anyone but {@code owner} has recently made a foreground request. */
  boolean isContended(String owner, long nowNanos) {
    return nowNanos - requireNonNull(latestRequest.get()).getLatestNanosExcept(owner)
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
            MIN_FOREGROUND_FRACTION * foregroundNanos.sumThenReset() / elapsedNanos);
    contendedProcessors = Math.max(minProcessors, usedProcessors + GAIN * spareProcessors);
    sampleNanos = nowNanos;
    sampleCpuNanos = cpuNanos;
    chargedNanos = 0;
  }
}
