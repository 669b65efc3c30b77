package dev.legate.server.merge;

import static dev.legate.server.merge.EvaluationSlots.SLOT_COUNT;
import static dev.legate.server.merge.EvaluationSlots.SLOT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EvaluationSlotsTest {
  @Test
  void waitingProjectsDelayAnotherOnlyUntilTheTimeout() {
    AtomicLong nanos = new AtomicLong();
    EvaluationSlots slots = new EvaluationSlots(nanos::get);
    for (long projectId = 0; projectId < SLOT_COUNT; projectId++) {
      assertThat(slots.tryAcquireSlot(projectId)).isTrue();
    }
    assertThat(slots.tryAcquireSlot(SLOT_COUNT)).isFalse();

    nanos.addAndGet(SLOT_TIMEOUT.toNanos());

    assertThat(slots.tryAcquireSlot(SLOT_COUNT)).isTrue();
    assertThat(slots.tryAcquireSlot(0)).as("second evaluation of a waiting project").isFalse();
    slots.releaseSlot(0);
    assertThat(slots.tryAcquireSlot(0)).isTrue();
  }
}
