package dev.legate.storage.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackgroundShareTest {
  private static final double MIN_SHARE = 0.2;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(10);

  private final ManualClock clock = new ManualClock();
  private boolean hasIdleProcessors = true;
  private final BackgroundShare share =
      new BackgroundShare(clock, MIN_SHARE, () -> hasIdleProcessors);
  private Duration time = Duration.ZERO;

  @Test
  void startsAtItsMinimumAndRisesWhileProcessorsAreIdle() {
    assertThat(runSteps(share, 1)).isCloseTo(MIN_SHARE, within(1e-9));
    assertThat(runSteps(share, 50)).isCloseTo(0.4, within(1e-9));
    assertThat(runSteps(share, 500)).isCloseTo(BackgroundShare.MAX_SHARE, within(1e-9));
  }

  @Test
  void fallsToItsMinimumWithinHalfASecondOfBusyProcessors() {
    var _ = runSteps(share, 500);

    hasIdleProcessors = false;

    assertThat(runSteps(share, 50)).isCloseTo(MIN_SHARE, within(1e-9));
  }

  @Test
  void startsAtItsMinimumAgainAfterAPause() {
    var _ = runSteps(share, 500);

    time = time.plusSeconds(1);

    assertThat(runSteps(share, 1)).isCloseTo(MIN_SHARE, within(1e-9));
  }

  @Test
  void keepsAMinimumThatExceedsTheMaximum() {
    assertThat(runSteps(new BackgroundShare(clock, /* minShare= */ 1, () -> true), 500)).isOne();
  }

  /** Returns the share after {@code stepCount} steps. */
  private double runSteps(BackgroundShare tested, int stepCount) {
    double idleRatio = 0;
    for (int step = 0; step < stepCount; step++) {
      time = time.plus(STEP_INTERVAL);
      clock.setTime(time);
      idleRatio = tested.updateIdleRatio();
    }
    return 1 / (1 + idleRatio);
  }
}
