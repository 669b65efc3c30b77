package dev.legate.storage.scheduler;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a step after each interval and each signal. A failure is logged and retried. The task has
 * its own platform thread, which busy request threads cannot starve.
 */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeriodicTask.class);
  private static final Duration FAILURE_DELAY = Duration.ofMillis(250);
  private static final Duration REPEATED_WARNING_INTERVAL = Duration.ofSeconds(30);

  /** Other nodes are routinely unavailable for this long, while they start or elect a leader. */
  private static final Duration TOLERATED_OUTAGE = Duration.ofSeconds(20);

  /** One iteration, which must end soon after its thread is interrupted. */
  @FunctionalInterface
  public interface Step {
    void run() throws IOException, InterruptedException;
  }

  /** A {@link Step} that returns whether work remains. */
  @FunctionalInterface
  public interface WorkerStep {
    boolean run() throws IOException, InterruptedException;
  }

  /**
   * A step starts {@code min} after the previous one if there is a reason, and otherwise {@code
   * max}.
   */
  record Intervals(Duration min, Duration max) {}

  private final MonotonicClock clock;
  private final Thread thread;
  private final Consumer<PeriodicTask> closeListener;
  private volatile boolean signaled;
  private volatile boolean closed;

  private long lastSuccessNanos;
  private long nextWarningNanos;
  private String reportedOutage = "";

  PeriodicTask(
      String name,
      Intervals intervals,
      WorkerStep step,
      MonotonicClock clock,
      Consumer<PeriodicTask> closeListener) {
    this.clock = clock;
    this.closeListener = closeListener;
    thread = Thread.ofPlatform().daemon().name(name).unstarted(() -> repeatStep(intervals, step));
  }

  /** Runs the first step now. */
  public void start() {
    thread.start();
  }

  /** Ensures that a step starts soon after this call. Does not block. */
  public void signal() {
    if (!signaled) {
      signaled = true;
      LockSupport.unpark(thread);
    }
  }

  /** Interrupts the step and waits for it to end. */
  @Override
  public void close() {
    // A library may swallow an interrupt.
    do {
      interrupt();
      Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1));
    } while (thread.isAlive());
    closeListener.accept(this);
  }

  /** Like {@link #close}, without waiting. */
  public void interrupt() {
    closed = true;
    thread.interrupt();
  }

  private void repeatStep(Intervals intervals, WorkerStep step) {
    lastSuccessNanos = clock.readNanos();
    nextWarningNanos = lastSuccessNanos;
    try {
      while (!closed) {
        signaled = false;
        boolean succeeded = tryStep(step);
        // A failed worker has work left, whereas a plain task retries after its interval.
        if (!succeeded && intervals.min().isPositive()) {
          signaled = true;
        }
        long endNanos = clock.readNanos();
        Duration minDelay =
            succeeded ? intervals.min() : Comparators.max(intervals.min(), FAILURE_DELAY);
        waitUntil(endNanos + minDelay.toNanos(), () -> closed);
        waitUntil(endNanos + intervals.max().toNanos(), () -> closed || signaled);
      }
    } catch (InterruptedException e) {
      logger.debug("{} stopped", thread.getName());
    }
  }

  private boolean tryStep(WorkerStep step) throws InterruptedException {
    try {
      if (step.run()) {
        signaled = true;
      }
      lastSuccessNanos = clock.readNanos();
      reportedOutage = "";
      return true;
    } catch (IOException | RuntimeException | Error e) {
      logFailure(e);
      return false;
    }
  }

  private void waitUntil(long deadlineNanos, BooleanSupplier isDone) throws InterruptedException {
    while (!isDone.getAsBoolean() && clock.readNanos() - deadlineNanos < 0) {
      clock.parkUntil(deadlineNanos);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** A cut can last for days, so an outage is reported once. */
  private void logFailure(Throwable failure) {
    long nowNanos = clock.readNanos();
    if (closed || nowNanos - nextWarningNanos < 0) {
      return;
    }
    if (!Outage.isOutage(failure)) {
      logger.warn("{} failed and will be retried", thread.getName(), failure);
    } else if (nowNanos - lastSuccessNanos >= TOLERATED_OUTAGE.toNanos()
        && !failure.toString().equals(reportedOutage)) {
      reportedOutage = failure.toString();
      logger.warn("{} will be retried: {}", thread.getName(), failure.getMessage());
    } else {
      return;
    }
    nextWarningNanos = nowNanos + REPEATED_WARNING_INTERVAL.toNanos();
  }
}
