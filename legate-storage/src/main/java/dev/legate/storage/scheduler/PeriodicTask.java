package dev.legate.storage.scheduler;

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
      Duration interval,
      Step step,
      MonotonicClock clock,
      Consumer<PeriodicTask> closeListener) {
    this.clock = clock;
    this.closeListener = closeListener;
    thread = Thread.ofPlatform().daemon().name(name).unstarted(() -> repeatStep(interval, step));
  }

  /** Runs the first step now. */
  public void start() {
    thread.start();
  }

  /** Ensures that a step starts after this call, before the interval ends. Does not block. */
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

  void interrupt() {
    closed = true;
    thread.interrupt();
  }

  private void repeatStep(Duration interval, Step step) {
    lastSuccessNanos = clock.readNanos();
    nextWarningNanos = lastSuccessNanos;
    try {
      while (!closed) {
        signaled = false;
        boolean succeeded = tryStep(step);
        long endNanos = clock.readNanos();
        if (!succeeded) {
          waitUntil(endNanos + FAILURE_DELAY.toNanos(), () -> closed);
        }
        waitUntil(endNanos + interval.toNanos(), () -> closed || signaled);
      }
    } catch (InterruptedException e) {
      logger.debug("{} stopped", thread.getName());
    }
  }

  private boolean tryStep(Step step) throws InterruptedException {
    try {
      step.run();
      lastSuccessNanos = clock.readNanos();
      reportedOutage = "";
      return true;
    } catch (IOException | RuntimeException e) {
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
  private void logFailure(Exception failure) {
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
