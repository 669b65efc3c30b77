package dev.legate.storage.admission;

import static dev.legate.storage.admission.CpuAllowance.CONTENTION_NANOS;
import static dev.legate.storage.admission.CpuAllowance.SAMPLE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the controller of an 8-processor node on a simulated clock. */
class CpuAllowanceTest {
  private long nowNanos;
  private long cpuNanos;
  private long extraChargeNanos;
  private final CpuAllowance allowance =
      new CpuAllowance(
          new AdmissionConfig(
              0,
              1,
              1,
              /* maxPacedProcessors= */ 8,
              /* targetUtilization= */ 0.6,
              Duration.ZERO,
              Duration.ZERO),
          8,
          () -> cpuNanos,
          0);

  @ParameterizedTest
  @CsvSource({"2, 0.5", "2, 1", "0.5, 4"})
  void convergesOnTheTargetWhateverWorkCostsForEachCharge(
      double foregroundProcessors, double costFactor) {
    double pacedProcessors = simulateLoad(foregroundProcessors, costFactor);

    assertThat(foregroundProcessors + costFactor * pacedProcessors).isCloseTo(4.8, within(0.05));
  }

  @Test
  void countsAnOwnerThatNeverWaitsTowardTheTarget() {
    extraChargeNanos = SAMPLE_INTERVAL_NANOS;

    assertThat(simulateLoad(/* foregroundProcessors= */ 2, /* costFactor= */ 1))
        .isCloseTo(1.8, within(0.05));
  }

  @Test
  void grantsAMinimumOnASaturatedNode() {
    assertThat(simulateLoad(/* foregroundProcessors= */ 7, /* costFactor= */ 1)).isEqualTo(0.5);
  }

  @Test
  void grantsTheWholeNodeOnceOnlyOneOwnerIsActive() {
    assertThat(simulateLoad(/* foregroundProcessors= */ 3, /* costFactor= */ 1)).isLessThan(2);
    nowNanos += CONTENTION_NANOS;
    allowance.recordForeground("ci", 0, nowNanos);

    assertThat(allowance.computeProcessors("ci", nowNanos)).isGreaterThan(7);
    assertThat(allowance.isContended("ci", nowNanos)).isFalse();
    assertThat(allowance.isContended("asha", nowNanos)).isTrue();
  }

  /** Returns the allowance after paced work has used all of it for 100 samples. */
  private double simulateLoad(double foregroundProcessors, double costFactor) {
    double pacedProcessors = 0;
    for (int i = 0; i < 100; i++) {
      allowance.recordForeground("asha", 0, nowNanos);
      pacedProcessors = allowance.computeProcessors("ci", nowNanos);
      allowance.recordCharge((long) (pacedProcessors * SAMPLE_INTERVAL_NANOS));
      allowance.recordCharge(extraChargeNanos);
      cpuNanos += extraChargeNanos;
      cpuNanos +=
          (long) ((foregroundProcessors + costFactor * pacedProcessors) * SAMPLE_INTERVAL_NANOS);
      nowNanos += SAMPLE_INTERVAL_NANOS;
    }
    return pacedProcessors;
  }
}
