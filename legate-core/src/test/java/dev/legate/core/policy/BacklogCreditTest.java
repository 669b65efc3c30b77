package dev.legate.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BacklogCreditTest {
  private static final long LINK_RATE = 25_000_000;

  private final CongestionDetector detector = new CongestionDetector();
  private BacklogCredit credit = BacklogCredit.INITIAL;

  @BeforeEach
  void measureBaseline() {
    detector.addSample(5_000);
    detector.closeInterval(false);
  }

  @Test
  void growsToJustAboveTheRateOfTheLink() {
    runIntervals(20, 6_000);

    assertThat(credit.bytesPerSecond()).isBetween(LINK_RATE, LINK_RATE * 3 / 2);
  }

  @Test
  void shrinksToItsMinimumWhileLocalWritesAreSlowAndThenRecovers() {
    runIntervals(20, 6_000);

    runIntervals(20, 50_000);
    assertThat(credit.bytesPerSecond()).isEqualTo(BacklogCredit.MINIMUM_RATE);

    runIntervals(60, 6_000);
    assertThat(credit.bytesPerSecond()).isGreaterThan(LINK_RATE);
  }

  @Test
  void acceptsASlowdownThatOutlastsTheThrottling() {
    runIntervals(1200, 50_000);

    assertThat(credit.bytesPerSecond()).isGreaterThan(LINK_RATE);
  }

  private void runIntervals(int count, long latencyMicros) {
    for (int i = 0; i < count; i++) {
      detector.addSample(latencyMicros);
      credit =
          credit.advance(
              Math.min(credit.bytesPerSecond(), LINK_RATE), detector.closeInterval(true));
    }
  }
}
