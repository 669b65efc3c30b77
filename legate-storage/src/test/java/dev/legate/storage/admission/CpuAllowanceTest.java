package dev.legate.storage.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the controller of an 8-processor node on simulated samples. */
class CpuAllowanceTest {
  private static final long INTERVAL_NANOS = LoadProbe.SAMPLE_INTERVAL.toNanos();

  private final CpuAllowance allowance =
      new CpuAllowance(
          new AdmissionConfig(
              0,
              1,
              /* maxPacedProcessors= */ 8,
              /* targetUtilization= */ 0.6,
              Duration.ZERO,
              Duration.ZERO),
          8);
  private double extraProcessors;

  /** Threads are delayed above this utilization. */
  private double delayUtilization;

  @ParameterizedTest
  @CsvSource({"2, 0.5", "2, 1", "0.5, 3"})
  void staysNearTheTargetWhateverWorkCostsForEachCharge(
      double foregroundProcessors, double costFactor) {
    double pacedProcessors = simulateLoad(foregroundProcessors, costFactor);

    assertThat(foregroundProcessors + costFactor * pacedProcessors).isCloseTo(4.8, within(0.05));
  }

  @Test
  void countsAnotherScheduleTowardTheTarget() {
    extraProcessors = 1;

    assertThat(simulateLoad(/* foregroundProcessors= */ 2, /* costFactor= */ 1))
        .isCloseTo(1.8, within(0.05));
  }

  @Test
  void grantsAMinimumOnASaturatedNodeAndHalfOfItToPushes() {
    assertThat(simulateLoad(/* foregroundProcessors= */ 7, /* costFactor= */ 1)).isEqualTo(1);
    assertThat(allowance.getPushProcessors()).isEqualTo(4);
  }

  @Test
  void grantsTheRestOfTheNodeWhileNoThreadIsDelayed() {
    delayUtilization = 1;

    assertThat(simulateLoad(/* foregroundProcessors= */ 3, /* costFactor= */ 1))
        .isCloseTo(4.6, within(0.05));
  }

  /** Returns the mean allowance of the last 100 of 200 samples, in which paced work uses it all. */
  private double simulateLoad(double foregroundProcessors, double costFactor) {
    double sum = 0;
    for (int i = 0; i < 200; i++) {
      double paced = allowance.getProcessors();
      sum += i < 100 ? 0 : paced;
      allowance.recordCharge((long) ((paced + extraProcessors) * INTERVAL_NANOS));
      double utilization = (foregroundProcessors + costFactor * paced + extraProcessors) / 8;
      Duration delay = utilization > delayUtilization ? Duration.ofMillis(50) : Duration.ZERO;
      allowance.update(new LoadSample(LoadProbe.SAMPLE_INTERVAL, utilization, delay));
    }
    return sum / 100;
  }
}
