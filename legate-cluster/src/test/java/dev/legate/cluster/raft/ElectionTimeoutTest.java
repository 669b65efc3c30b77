package dev.legate.cluster.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
  private final ElectionTimeout timeout = new ElectionTimeout(Duration.ofMillis(200));

  @Test
  void ignoresSmallDelaysSinglePausesAndOutages() {
    recordSeconds(40, 900, 900, 40, 5000, 5000, 5000, 40);

    assertThat(timeout.getCurrent()).hasMillis(200);
  }

  @Test
  void growsWithRepeatedDelaysAndShrinksAfterThem() {
    recordSeconds(150, 1500, 1500);
    assertThat(timeout.getCurrent()).hasMillis(600);

    recordSeconds(1500);
    assertThat(timeout.getCurrent()).hasSeconds(2);

    recordSeconds(new int[28]);
    assertThat(timeout.getCurrent()).hasMillis(200);
  }

  private void recordSeconds(int... delaysMillis) {
    for (int delayMillis : delaysMillis) {
      timeout.recordDelay(MILLISECONDS.toNanos(delayMillis));
      timeout.advanceWindow();
    }
  }
}
