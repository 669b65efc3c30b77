package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplyTriggerTest {
  private long applicableIndex;
  private long appliedIndex;
  private final ApplyTrigger trigger =
      new ApplyTrigger(
          () -> applicableIndex, () -> appliedIndex, () -> appliedIndex = applicableIndex);

  @Test
  void defersUnrequestedEntriesUpToTheLimit() {
    advanceTo(ApplyTrigger.MAX_DEFERRED_ENTRY_COUNT - 1);
    assertThat(appliedIndex).isZero();

    advanceTo(ApplyTrigger.MAX_DEFERRED_ENTRY_COUNT);
    assertThat(appliedIndex).isEqualTo(ApplyTrigger.MAX_DEFERRED_ENTRY_COUNT);
  }

  @Test
  void requestAppliesDeferredEntries() {
    advanceTo(2);

    trigger.requestThrough(2);

    assertThat(appliedIndex).isEqualTo(2);
  }

  @Test
  void requestForEntriesThatHaveYetToArriveHoldsUntilTheyDo() {
    trigger.requestThrough(2);
    trigger.requestThrough(1);

    advanceTo(1);
    advanceTo(2);
    advanceTo(3);

    assertThat(appliedIndex).isEqualTo(2);
  }

  private void advanceTo(long index) {
    applicableIndex = index;
    trigger.signalIfDue();
  }
}
