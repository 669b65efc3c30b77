package dev.legate.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallMeterTest {
  private final StallMeter meter = new StallMeter(0);
  private long nowMillis;

  @Test
  void measuresTheOverdueShareOfTheTime() {
    assertThat(runForOneMinute(/* writeMillis= */ 14, /* logCount= */ 1))
        .isCloseTo(0.1, within(1e-6));
  }

  @Test
  void countsConcurrentStallsOfSeveralLogsOnce() {
    assertThat(runForOneMinute(/* writeMillis= */ 14, /* logCount= */ 6))
        .isCloseTo(0.1, within(1e-6));
  }

  @Test
  void ignoresWritesThatAreUsualForTheSite() {
    meter.setBaselineMicros(10_000);

    assertThat(runForOneMinute(/* writeMillis= */ 30, /* logCount= */ 1)).isZero();
  }

  @Test
  void forgetsEarlierStalls() {
    assertThat(runForOneMinute(/* writeMillis= */ 90, /* logCount= */ 1)).isGreaterThan(0.8);
    assertThat(runForOneMinute(/* writeMillis= */ 1, /* logCount= */ 1)).isLessThan(1e-6);
  }

  /** Returns the share after each log has had one write in every 100 ms. */
  private double runForOneMinute(int writeMillis, int logCount) {
    double share = 0;
    for (int round = 0; round < 600; round++) {
      for (int log = 0; log < logCount; log++) {
        meter.recordWrite(toNanos(nowMillis), toNanos(nowMillis + writeMillis));
      }
      nowMillis += 100;
      share = meter.updateShare(toNanos(nowMillis));
    }
    return share;
  }

  private static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
