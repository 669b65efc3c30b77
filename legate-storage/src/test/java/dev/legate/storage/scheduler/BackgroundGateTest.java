package dev.legate.storage.scheduler;

import static dev.legate.storage.scheduler.BackgroundGate.MAX_EXCLUSIVE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.storage.scheduler.BackgroundGate.Permit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BackgroundGateTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ManualClock clock = new ManualClock();
  private final BackgroundGate gate =
      new BackgroundGate(clock, () -> true, /* idleRatio= */ () -> 0.5);

  @Test
  void admitsOneStepAndThenIdlesInProportionToItsDuration() {
    Permit first = gate.acquirePermit();
    CompletableFuture<Permit> second = startStep(gate::acquirePermit);
    clock.awaitParked(MAX_EXCLUSIVE_TIME);

    clock.setTime(Duration.ofMillis(40));
    first.close();
    clock.awaitParked(Duration.ofMillis(60));
    assertThat(second).isNotDone();

    clock.setTime(Duration.ofMillis(60));
    assertThat(second).succeedsWithin(TIMEOUT);
  }

  @Test
  void stalledStepNeitherBlocksTheNextNorOpensTheGateLater() {
    Permit stalled = gate.acquirePermit();
    clock.setTime(MAX_EXCLUSIVE_TIME);
    assertThat(startStep(gate::acquirePermit)).succeedsWithin(TIMEOUT);

    stalled.close();
    CompletableFuture<Permit> third = startStep(gate::acquirePermit);
    clock.awaitParked(MAX_EXCLUSIVE_TIME.multipliedBy(2));
    assertThat(third).isNotDone();
  }

  @Test
  void limitsStepsOnlyWhileTheNodeHasUsers() {
    BackgroundWork work = new BackgroundWork(clock, /* timeShare= */ 0.2, () -> false);
    assertThat(startStep(work::startCommit)).succeedsWithin(TIMEOUT);
    assertThat(startStep(work::startCommit)).succeedsWithin(TIMEOUT);

    work.recordUserWrite();
    assertThat(startStep(work::startCommit)).succeedsWithin(TIMEOUT);
    CompletableFuture<Permit> second = startStep(work::startCommit);
    clock.awaitParked(MAX_EXCLUSIVE_TIME);
    assertThat(second).isNotDone();

    clock.setTime(Duration.ofMinutes(1));
    assertThat(work.hasUsers()).isFalse();
  }

  @Test
  void incomingBacklogDelaysNoOutgoingOne() {
    BackgroundWork work = new BackgroundWork(clock, /* timeShare= */ 0.2, () -> false);
    work.recordUserWrite();
    assertThat(startStep(work::startProcessing)).succeedsWithin(TIMEOUT);

    assertThat(startStep(work::startPacking)).succeedsWithin(TIMEOUT);
  }

  private static CompletableFuture<Permit> startStep(Supplier<Permit> step) {
    return CompletableFuture.supplyAsync(step, Thread::startVirtualThread);
  }
}
