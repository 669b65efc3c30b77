package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionClockTest {
  private static final Duration RETENTION = Duration.ofDays(30);

  @TempDir Path directory;
  private Instant wallTime = Instant.parse("2027-01-01T00:00:00Z");
  private long monotonicNanos;
  private RetentionClock clock;

  @BeforeEach
  void startClock() throws IOException {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return monotonicNanos;
          }
        };
    clock = new RetentionClock(directory, () -> wallTime, ticker);
    clock.updateHistory();
  }

  @ParameterizedTest
  @CsvSource({"0,0,false", "0,365,false", "0,365,true", "-365,365,false", "-365,365,true"})
  void dataExpiresAfterItsRetentionInRunningTime(
      int jumpDaysBeforeWrite, int jumpDaysAfterWrite, boolean restarts) throws IOException {
    advanceTime(Duration.ofDays(100));
    wallTime = wallTime.plus(Duration.ofDays(jumpDaysBeforeWrite));
    advanceTime(Duration.ofSeconds(1));
    Instant timestamp = wallTime;

    wallTime = wallTime.plus(Duration.ofDays(jumpDaysAfterWrite));
    if (restarts) {
      startClock();
    }

    assertThat(isExpired(timestamp)).isFalse();
    advanceTime(RETENTION.minusMinutes(1));
    assertThat(isExpired(timestamp)).isFalse();
    advanceTime(Duration.ofMinutes(2));
    assertThat(isExpired(timestamp)).isTrue();
  }

  @Test
  void correctedForwardJumpDelaysNothing() throws IOException {
    wallTime = wallTime.plus(Duration.ofDays(365));
    advanceTime(Duration.ofHours(1));
    wallTime = wallTime.minus(Duration.ofDays(365));

    assertThat(clock.getTime(RETENTION)).isEqualTo(wallTime);
  }

  @Test
  void discountsMoreJumpsThanItStores() {
    Instant startTime = wallTime;
    for (int jumpCount = 0; jumpCount < 2_000; jumpCount++) {
      wallTime = wallTime.plus(Duration.ofHours(1));
      assertThat(clock.getTime(RETENTION)).isEqualTo(startTime);
    }
  }

  @Test
  void damagedFileResetsRunningTime() throws IOException {
    advanceTime(RETENTION);
    Files.write(directory.resolve("clock-history"), new byte[8]);
    startClock();

    assertThat(clock.getRunningTime()).isZero();
  }

  private void advanceTime(Duration duration) throws IOException {
    wallTime = wallTime.plus(duration);
    monotonicNanos += duration.toNanos();
    clock.updateHistory();
  }

  private boolean isExpired(Instant timestamp) {
    return timestamp.isBefore(clock.getTime(RETENTION).minus(RETENTION));
  }
}
