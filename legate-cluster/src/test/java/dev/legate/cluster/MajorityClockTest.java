package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MajorityClockTest {
  @ParameterizedTest
  @CsvSource({"-31536000, -60", "-5, -5", "5, 5", "600, 5"})
  void staysNearTheTimeOfMostNodes(long localOffsetSeconds, long expectedOffsetSeconds) {
    Instant time = Instant.parse("2026-01-01T00:00:00Z");

    MajorityClock clock =
        new MajorityClock(() -> time.plusSeconds(localOffsetSeconds), () -> time, () -> time);

    assertThat(clock.instant()).isEqualTo(time.plusSeconds(expectedOffsetSeconds));
  }
}
