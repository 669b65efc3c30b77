package dev.legate.federation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntervalsTest {
  @ParameterizedTest
  @CsvSource({"0, true", "40001, false", "101000, false", "86400000, true"})
  void ignoresAStartThatAFastClockStamped(long startMillis, boolean expected) {
    assertThat(Intervals.hasElapsed(Duration.ofMinutes(1), startMillis, /* nowMillis= */ 100_000))
        .isEqualTo(expected);
  }
}
