package dev.legate.storage.scheduler;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private final ManualClock clock = new ManualClock();
  private final Scheduler scheduler = new Scheduler(clock);
  private final AtomicInteger stepCount = new AtomicInteger();

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void repeatsFailingStepAfterEachIntervalAndSignal() {
    PeriodicTask task =
        scheduler.repeat(
            "test",
            ofHours(2),
            () -> {
              throw new IOException("step " + stepCount.incrementAndGet());
            });
    clock.awaitParked(ofSeconds(1).dividedBy(4));
    clock.setTime(ofHours(1));
    clock.awaitParked(ofHours(2));
    assertThat(stepCount).hasValue(1);

    task.signal();
    clock.awaitParked(ofHours(1).plusMillis(250));
    assertThat(stepCount).hasValue(2);

    clock.setTime(ofHours(3));
    clock.awaitParked(ofHours(3).plusMillis(250));
    assertThat(stepCount).hasValue(3);
  }

  @Test
  void repeatsStepThatThrewAnError() throws InterruptedException {
    CountDownLatch steps = new CountDownLatch(2);
    try (Scheduler running = Scheduler.withSystemClock()) {
      running.repeat(
          "test",
          Duration.ZERO,
          () -> {
            steps.countDown();
            throw new InternalError("a mapped file was truncated");
          });

      assertThat(steps.await(20, TimeUnit.SECONDS)).as("second step").isTrue();
    }
  }

  @Test
  void workerRunsWhileWorkRemainsOrItsStepFails() {
    scheduler
        .createWorker(
            "test",
            ofSeconds(1),
            () ->
                switch (stepCount.incrementAndGet()) {
                  case 1 -> true;
                  case 2 -> throw new IOException("the second step fails");
                  default -> false;
                })
        .start();

    for (int second = 1; second <= 3; second++) {
      clock.awaitParked(ofSeconds(second));
      clock.setTime(ofSeconds(second));
    }

    clock.awaitParked(Scheduler.IDLE_INTERVAL.plusSeconds(2));
    assertThat(stepCount).hasValue(3);
  }

  @Test
  void workerMergesTheSignalsOfOneInterval() {
    PeriodicTask worker =
        scheduler.createWorker(
            "test",
            ofSeconds(1),
            () -> {
              stepCount.incrementAndGet();
              return false;
            });
    worker.start();
    clock.awaitParked(ofSeconds(1));

    worker.signal();
    worker.signal();
    clock.setTime(ofSeconds(1));
    clock.awaitParked(ofSeconds(2));
    clock.setTime(ofSeconds(2));

    clock.awaitParked(Scheduler.IDLE_INTERVAL.plusSeconds(1));
    assertThat(stepCount).hasValue(2);
  }

  @Test
  void closingAScopeInterruptsOnlyItsTasksAndStartsNoFurtherOnes() throws InterruptedException {
    scheduler.repeat("outer", ofHours(1), () -> {});
    clock.awaitParked(ofHours(1));
    Scheduler scope = scheduler.openScope();
    CountDownLatch started = new CountDownLatch(1);
    scope.repeat(
        "blocked",
        ofHours(1),
        () -> {
          started.countDown();
          new CountDownLatch(1).await();
        });
    started.await();

    scope.close();
    scope.repeat("late", ofHours(1), stepCount::incrementAndGet).close();
    clock.setTime(ofHours(1));

    clock.awaitParked(ofHours(2));
    assertThat(stepCount).hasValue(0);
  }
}
