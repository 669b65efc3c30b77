package dev.legate.federation.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.federation.stream.StreamProgress.Outbox;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamProgressTest {
  private static final long PROJECT_ID = 1;
  private static final long OTHER_ID = 2;
  private static final Outbox UNCHANGED = new Outbox(5, 9);

  private final StreamProgress progress = new StreamProgress(Duration.ofSeconds(10));

  @Test
  void reportsSilentStreamUntilItAdvances() {
    runSeconds(10, _ -> Map.of(PROJECT_ID, UNCHANGED));
    assertThat(progress.listStalls()).isEmpty();

    runSeconds(1, _ -> Map.of(PROJECT_ID, new Outbox(5, 10)));
    assertThat(progress.listStalls()).isEqualTo(Map.of(PROJECT_ID, "no progress for 10 s"));

    runSeconds(1, _ -> Map.of(PROJECT_ID, new Outbox(6, 10)));
    assertThat(progress.listStalls()).isEmpty();
  }

  @Test
  void reportsStallBesideLiveTraffic() {
    runSeconds(11, second -> Map.of(PROJECT_ID, UNCHANGED, OTHER_ID, new Outbox(second, second)));

    assertThat(progress.listStalls()).containsOnlyKeys(PROJECT_ID);
  }

  @Test
  void acceptsWaitBehindOtherBacklogAfterOneFailure() {
    runSeconds(1, _ -> Map.of(PROJECT_ID, UNCHANGED));
    progress.recordFailure(PROJECT_ID, "election");
    runSeconds(50, second -> Map.of(PROJECT_ID, UNCHANGED, OTHER_ID, new Outbox(second, 99)));

    assertThat(progress.listStalls()).isEmpty();
  }

  @Test
  void reportsRepeatedFailuresDuringOtherBacklog() {
    runSeconds(
        12,
        second -> {
          progress.recordFailure(PROJECT_ID, "disk full");
          return Map.of(PROJECT_ID, UNCHANGED, OTHER_ID, new Outbox(second, 99));
        });

    assertThat(progress.listStalls())
        .isEqualTo(Map.of(PROJECT_ID, "no progress for 11 s: disk full"));
  }

  @ParameterizedTest
  @CsvSource({"5, 1000, false", "5, 3, true", "6, 1000, true"})
  void countsOnlyNewBytesOfOldestRecord(long position, int restartOffset, boolean stalled) {
    runSeconds(
        50,
        second -> {
          progress.recordStored(PROJECT_ID, position, "pack", second % restartOffset);
          return Map.of(PROJECT_ID, UNCHANGED);
        });

    assertThat(progress.listStalls().containsKey(PROJECT_ID)).isEqualTo(stalled);
  }

  private void runSeconds(int count, IntFunction<Map<Long, Outbox>> getOutboxes) {
    for (int second = 0; second < count; second++) {
      progress.observeOutboxes(getOutboxes.apply(second), Duration.ofSeconds(1));
    }
  }
}
