package dev.legate.cluster.raft;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Timeouts that one thread checks periodically. Those of the JDK, including each timed wait of a
 * virtual thread, wake its scheduler thread whenever one is set.
 */
final class CoarseTimeouts implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

  private record Timeout<T>(CompletableFuture<T> future, Deadline deadline, T fallback) {
    void expire() {
      future.complete(fallback);
    }
  }

  private final Queue<Timeout<?>> timeouts = new ConcurrentLinkedQueue<>();
  private final PeriodicTask task;
  private volatile boolean closed;

  CoarseTimeouts(Scheduler scheduler) {
    task = scheduler.createTask("raft-timeouts", MemberRunner.IDLE_INTERVAL, this::checkUntilEmpty);
  }

  void start() {
    task.start();
  }

  /** Completes {@code future} with {@code fallback} soon after {@code deadline}, and returns it. */
  <T> CompletableFuture<T> completeAtDeadline(
      CompletableFuture<T> future, Deadline deadline, T fallback) {
    if (!future.isDone()) {
      timeouts.add(new Timeout<>(future, deadline, fallback));
      task.signal();
      if (closed) {
        expireTimeouts();
      }
    }
    return future;
  }

  @Override
  public void close() {
    closed = true;
    task.close();
    expireTimeouts();
  }

  private void checkUntilEmpty() throws InterruptedException {
    while (!timeouts.isEmpty()) {
      Thread.sleep(CHECK_INTERVAL);
      expireTimeouts();
    }
  }

  private void expireTimeouts() {
    timeouts.removeIf(timeout -> {
      if (closed || timeout.deadline().isExpired()) {
        timeout.expire();
      }
      return timeout.future().isDone();
    });
  }
}
