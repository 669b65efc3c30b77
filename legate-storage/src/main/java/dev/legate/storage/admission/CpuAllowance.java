package dev.legate.storage.admission;

import java.util.concurrent.atomic.LongAdder;

/**
 * Decides how many processors paced work may use. It is a feedback controller on the CPU time of
 * the process, so it also accounts for what that work costs on other threads.
 */
final class CpuAllowance {
  /** The controller is stable while work costs less than {@code 2 / GAIN} times its charge. */
  private static final double GAIN = 0.4;

  private static final double MIN_PROCESSOR_FRACTION = 1.0 / 8;

  /** Tasks that never had to sleep could keep every carrier thread to themselves. */
  private static final double MAX_UTILIZATION = 0.95;

  private final int processorCount;
  private final double maxProcessors;
  private final double targetUtilization;
  private final LongAdder chargedNanos = new LongAdder();
  private volatile double processors;

  CpuAllowance(AdmissionConfig config, int processorCount) {
    this.processorCount = processorCount;
    maxProcessors = Math.min(config.maxPacedProcessors(), MAX_UTILIZATION * processorCount);
    targetUtilization = config.targetUtilization();
    processors = Math.min(1, maxProcessors);
  }

  void recordCharge(long costNanos) {
    chargedNanos.add(costNanos);
  }

  double getProcessors() {
    return processors;
  }

  /** Large pushes keep half of the node. Their CPU time reduces what other work gets. */
  double getPushProcessors() {
    return Math.min(maxProcessors, Math.max(processors, processorCount / 2.0));
  }

  void update(LoadSample sample) {
    double spareProcessors =
        processorCount
            * ((sample.isDelayed() ? targetUtilization : MAX_UTILIZATION) - sample.utilization());
    // Each schedule gets the allowance, and their sum must not raise it.
    double usedProcessors =
        Math.min(processors, (double) chargedNanos.sumThenReset() / sample.interval().toNanos());
    double minProcessors =
        Math.max(
            MIN_PROCESSOR_FRACTION * processorCount,
            // One long computation on a quiet node runs at full speed from its start.
            sample.utilization() < targetUtilization / 2 ? 1 : 0);
    processors =
        Math.min(maxProcessors, Math.max(minProcessors, usedProcessors + GAIN * spareProcessors));
  }
}
