package dev.legate.storage.cpu;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  private final CpuAllowance allowance = new CpuAllowance(1, () -> 0, System.nanoTime());
  private final CpuScheduler scheduler =
      new CpuScheduler(
          allowance,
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
    allowance.recordForeground("jonas", 0, System.nanoTime() + Duration.ofDays(1).toNanos());
    CpuScheduler queueing =
        new CpuScheduler(allowance, new CpuScheduler.Limits(1, 10, Duration.ZERO));
    allowance.configure(/* maxProcessorCount= */ 0, 1);

    try (var _ = queueing.startTask("ci")) {
      Thread flood =
          Thread.ofPlatform()
              .daemon()
              .start(() -> {
                while (!Thread.currentThread().isInterrupted()) {
                  queueing.startRequest("ci").close();
                }
              });
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> flood.getState() == Thread.State.TIMED_WAITING);

      assertThatThrownBy(() -> queueing.startRequest("ci"))
          .hasMessageContaining("earlier requests of ci are still waiting");
      assertThatNoException().isThrownBy(() -> queueing.startRequest("asha").close());
      flood.interrupt();
      flood.join();
    }
  }

  private void runRequest(String login) {
    scheduler.startRequest(login).close();
  }
}
