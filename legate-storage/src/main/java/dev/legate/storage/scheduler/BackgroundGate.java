package dev.legate.storage.scheduler;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the short steps of background work one at a time, in the order of their arrival, and stays
 * closed after each in proportion to its duration. A user's request thus competes with one step at
 * most, and a busy processor or disk slows the steps down without any measurement of latency.
 */
public final class BackgroundGate {
  /**
   * A step that takes longer is waiting for a failed node or shard, and no longer blocks others.
   */
  static final Duration MAX_EXCLUSIVE_TIME = Duration.ofMillis(500);

  /** One admitted step. */
  public interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final MonotonicClock clock;
  private final BooleanSupplier isEnabled;
  private final DoubleSupplier idleRatio;

  /** Only the holder waits for {@link #openNanos}. */
  private final ReentrantLock queue = new ReentrantLock(/* fair= */ true);

  private volatile @Nullable Thread firstWaiter;
  private volatile long openNanos;
  private long latestStepId;

  /** While {@code isEnabled} is false, every step is admitted at once. */
  BackgroundGate(MonotonicClock clock, BooleanSupplier isEnabled, DoubleSupplier idleRatio) {
    this.clock = clock;
    this.isEnabled = isEnabled;
    this.idleRatio = idleRatio;
    openNanos = clock.readNanos();
  }

  /** Waits for the earlier steps, unless the thread is interrupted. It is not reentrant. */
  public Permit acquirePermit() {
    if (!isEnabled.getAsBoolean()) {
      return () -> {};
    }
    queue.lock();
    try {
      firstWaiter = Thread.currentThread();
      while (clock.readNanos() - openNanos < 0 && !Thread.currentThread().isInterrupted()) {
        clock.parkUntil(openNanos);
      }
      firstWaiter = null;
      return startStep();
    } finally {
      queue.unlock();
    }
  }

  int countWaitingSteps() {
    return queue.getQueueLength() + (queue.isLocked() ? 1 : 0);
  }

  private synchronized Permit startStep() {
    long stepId = ++latestStepId;
    long startNanos = clock.readNanos();
    openNanos = startNanos + MAX_EXCLUSIVE_TIME.toNanos();
    return () -> finishStep(stepId, startNanos);
  }

  private synchronized void finishStep(long stepId, long startNanos) {
    if (stepId == latestStepId) {
      long nowNanos = clock.readNanos();
      openNanos =
          nowNanos
              + (long)
                  (idleRatio.getAsDouble()
                      * Math.min(nowNanos - startNanos, MAX_EXCLUSIVE_TIME.toNanos()));
      LockSupport.unpark(firstWaiter);
    }
  }
}
