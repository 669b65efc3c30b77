package dev.legate.storage.cpu;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  private final CpuScheduler scheduler =
      new CpuScheduler(
          new CpuAllowance(1, () -> 0, System.nanoTime()),
          new CpuScheduler.Limits(
              /* foregroundRequests= */ 1, /* maxRequests= */ 2, Duration.ZERO));

  @Test
  void refusesOnlyTheUserAtTheLimit() {
    try (var _ = scheduler.startRequest("ci")) {
      try (var _ = scheduler.startRequest("ci")) {
        assertThatThrownBy(() -> runRequest("ci")).hasMessageContaining("ci has 2 requests");
        assertThatNoException().isThrownBy(() -> runRequest("asha"));
      }
      assertThatNoException().isThrownBy(() -> runRequest("ci"));
    }
  }

  @Test
  void queuesRequestsOnlyBehindTheDebtOfTheirOwnUser() throws InterruptedException {
    Thread computation =
        Thread.ofPlatform()
            .start(() -> {
              try (CpuScheduler.Task task = scheduler.startRequest("ci")) {
                task.charge(Duration.ofDays(1));
              }
            });
    while (computation.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }

    assertThatThrownBy(
            () -> {
              // A second attempt is needed only if this thread stalls until contention has expired.
              for (int attempt = 0; attempt < 10; attempt++) {
                runRequest("asha");
                runRequest("ci");
              }
            })
        .hasMessageContaining("earlier requests of ci are still waiting");
    computation.interrupt();
    computation.join();
    assertThatNoException().isThrownBy(() -> runRequest("ci"));
  }

  private void runRequest(String login) {
    scheduler.startRequest(login).close();
  }
}
