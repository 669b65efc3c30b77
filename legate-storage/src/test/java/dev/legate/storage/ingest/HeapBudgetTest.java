package dev.legate.storage.ingest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private static final int LIMIT = 2 * HeapBudget.BLOCK_OBJECT_COUNT;

  private final HeapBudget budget = new HeapBudget(LIMIT, Duration.ZERO);

  @Test
  void largePackExcludesOtherLargePacksButNotSmallOnes() throws IOException {
    try (HeapBudget.Reservation large = budget.newReservation()) {
      large.require(LIMIT);

      budget.newReservation().require(100);
      assertThatThrownBy(() -> budget.newReservation().require(LIMIT / 2))
          .hasMessageContaining("busy");
    }
    budget.newReservation().require(LIMIT);
  }

  @Test
  void refusesMoreThanTheWholeBudget() {
    assertThatThrownBy(() -> budget.newReservation().require(1L << 32))
        .hasMessageContaining("more than " + LIMIT);
  }
}
