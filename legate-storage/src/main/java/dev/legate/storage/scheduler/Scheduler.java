package dev.legate.storage.scheduler;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs background work until it is closed: {@linkplain PeriodicTask periodic tasks}, and single
 * tasks on virtual threads.
 */
public final class Scheduler implements AutoCloseable {
  static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);

  private static final Logger logger = LoggerFactory.getLogger(Scheduler.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final MonotonicClock clock;
  private final Set<PeriodicTask> periodicTasks = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("task-", 0).factory());

  public Scheduler(MonotonicClock clock) {
    this.clock = clock;
  }

  public static Scheduler withSystemClock() {
    return new Scheduler(MonotonicClock.SYSTEM);
  }

  /** Returns a scheduler with the same clock, for work that the caller stops by closing it. */
  public Scheduler openScope() {
    return new Scheduler(clock);
  }

  /**
   * Returns a task that runs {@code step} when it is started, after each interval, and after each
   * signal.
   */
  public PeriodicTask createTask(String name, Duration interval, PeriodicTask.Step step) {
    return addTask(
        name,
        new PeriodicTask.Intervals(Duration.ZERO, interval),
        () -> {
          step.run();
          return false;
        });
  }

  /**
   * Returns a task that, once started, runs {@code step} after a signal and then for as long as
   * work remains, with a pause of {@code interval} after each run. It also runs every {@link
   * #IDLE_INTERVAL}, because a node that catches up from a snapshot misses events.
   */
  public PeriodicTask createWorker(String name, Duration interval, PeriodicTask.WorkerStep step) {
    return addTask(name, new PeriodicTask.Intervals(interval, IDLE_INTERVAL), step);
  }

  /** Runs {@code step} now, and again {@code interval} after each run. */
  @CanIgnoreReturnValue
  public PeriodicTask repeat(String name, Duration interval, PeriodicTask.Step step) {
    PeriodicTask task = createTask(name, interval, step);
    task.start();
    return task;
  }

  /** Runs {@code task} once, and logs its failure. */
  public void start(String name, Runnable task) {
    try {
      executor.execute(() -> runAndLog(name, task));
    } catch (RejectedExecutionException e) {
      logger.debug("Task \"{}\" was not started because the node is stopping", name, e);
    }
  }

  public <T> CompletableFuture<T> supplyAsync(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, executor);
  }

  public CompletableFuture<Void> runAsync(Runnable task) {
    return CompletableFuture.runAsync(task, executor);
  }

  public boolean isRunning() {
    return !executor.isShutdown();
  }

  /** Interrupts all tasks and waits for them to end. */
  @Override
  public void close() {
    executor.shutdownNow();
    periodicTasks.forEach(PeriodicTask::interrupt);
    periodicTasks.forEach(PeriodicTask::close);
    if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT)) {
      logger.warn("Background tasks did not stop within {}", CLOSE_TIMEOUT);
    }
  }

  private PeriodicTask addTask(
      String name, PeriodicTask.Intervals intervals, PeriodicTask.WorkerStep step) {
    PeriodicTask task = new PeriodicTask(name, intervals, step, clock, periodicTasks::remove);
    periodicTasks.add(task);
    if (!isRunning()) {
      task.close();
    }
    return task;
  }

  private void runAndLog(String name, Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      // An outage is logged where it is detected.
      if (Outage.isOutage(e) || !isRunning()) {
        logger.debug("Task \"{}\" did not complete", name, e);
      } else {
        logger.error("Task \"{}\" failed", name, e);
      }
    }
  }
}
