package dev.legate.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BacklogCreditTest {
  private static final long LINK_RATE = 25_000_000;
  private static final int WRITES_PER_INTERVAL = 35;

  private final CongestionDetector detector = new CongestionDetector();
  private BacklogCredit credit = new BacklogCredit(4 << 20, BacklogCredit.INITIAL.growth());

  @BeforeEach
  void measureBaseline() {
    detector.addSample(5_000);
    detector.closeInterval(false, true);
  }

  @Test
  void keepsInitialCreditUntilFirstCongestion() {
    assertThat(BacklogCredit.INITIAL.advance(1000, 0)).isEqualTo(BacklogCredit.INITIAL);
    assertThat(BacklogCredit.INITIAL.advance(LINK_RATE, 1).bytesPerSecond()).isLessThan(LINK_RATE);
  }

  @Test
  void growsNoFasterThanHeadroomButNeverStops() {
    assertThat(credit.limitGrowth(0.25).advance(LINK_RATE, 0).bytesPerSecond()).isEqualTo(5 << 20);
    assertThat(credit.limitGrowth(-0.2).advance(LINK_RATE, 0).bytesPerSecond())
        .isStrictlyBetween(4L << 20, 4_400_000L);
  }

  @Test
  void growsToAtMostTwiceTheRateOfTheLink() {
    runIntervals(20, 6_000);

    assertThat(credit.bytesPerSecond()).isBetween(LINK_RATE, LINK_RATE * 2);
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

  @Test
  void ignoresAShortPauseEveryFewSeconds() {
    for (int i = 0; i < 20; i++) {
      runIntervals(4, 6_000);
      addSamples(4, 50_000);
      runIntervals(1, 6_000);
    }
    assertThat(credit.bytesPerSecond()).isEqualTo(LINK_RATE * 2);
  }

  @Test
  void slowWritesDuringACutDoNotRaiseTheBaseline() {
    for (int i = 0; i < 40; i++) {
      boolean connected = i < 20;
      detector.closeInterval(false, connected);
      addSamples(WRITES_PER_INTERVAL, connected ? 5_000 : 200_000);
    }
    runIntervals(20, 50_000);
    assertThat(credit.bytesPerSecond()).isEqualTo(BacklogCredit.MINIMUM_RATE);
  }

  @Test
  void halvesTheRateInUseAfterOneLongStall() {
    runIntervals(20, 6_000);
    runIntervals(1, 900_000);
    assertThat(credit.bytesPerSecond()).isLessThan(LINK_RATE * 55 / 100);
  }

  private void runIntervals(int count, long latencyMicros) {
    for (int i = 0; i < count; i++) {
      addSamples(WRITES_PER_INTERVAL, latencyMicros);
      credit =
          credit.advance(
              Math.min(credit.bytesPerSecond(), LINK_RATE), detector.closeInterval(true, true));
    }
  }

  private void addSamples(int count, long latencyMicros) {
    for (int i = 0; i < count; i++) {
      detector.addSample(latencyMicros);
    }
  }
}
