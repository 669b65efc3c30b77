package dev.legate.cluster.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step on its own thread. A failure is logged and retried. */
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

  private final Thread thread;
  private volatile boolean closed;

  public PeriodicTask(String name, Duration interval, Step step) {
    thread =
        Thread.ofPlatform().daemon().name(name).unstarted(() -> repeatStep(name, interval, step));
  }

  public void start() {
    thread.start();
  }

  /** Interrupts the step and waits for it to end. */
  @Override
  public void close() {
    closed = true;
    // A library may swallow an interrupt.
    while (thread.isAlive()) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1));
    }
  }

  private void repeatStep(String name, Duration interval, Step step) {
    Deadline nextWarning = Deadline.after(Duration.ZERO);
    Deadline quietUntil = Deadline.after(TOLERATED_OUTAGE);
    try {
      while (!closed) {
        try {
          step.run();
          quietUntil = Deadline.after(TOLERATED_OUTAGE);
        } catch (IOException | RuntimeException e) {
          if (!closed && nextWarning.isExpired() && (quietUntil.isExpired() || !isOutage(e))) {
            nextWarning = Deadline.after(REPEATED_WARNING_INTERVAL);
            logFailure(name, e);
          }
          Thread.sleep(FAILURE_DELAY);
        }
        Thread.sleep(interval);
      }
    } catch (InterruptedException e) {
      logger.debug("{} stopped", name);
    }
  }

  private static void logFailure(String name, Exception failure) {
    if (isOutage(failure)) {
      logger.warn("{} will be retried: {}", name, failure.getMessage());
    } else {
      logger.warn("{} failed and will be retried", name, failure);
    }
  }

  private static boolean isOutage(Exception failure) {
    return failure instanceof RefusedException
        || failure instanceof OutcomeUnknownException
        || failure instanceof RpcException;
  }
}
