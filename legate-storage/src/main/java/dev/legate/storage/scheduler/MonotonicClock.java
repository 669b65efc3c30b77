package dev.legate.storage.scheduler;

import java.util.concurrent.locks.LockSupport;

/** The time by which a {@link Scheduler} measures intervals. */
public interface MonotonicClock {
  MonotonicClock SYSTEM =
      new MonotonicClock() {
        @Override
        public long readNanos() {
          return System.nanoTime();
        }

        @Override
        public void parkUntil(long deadlineNanos) {
          LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
      };

  long readNanos();

  /** Blocks until {@code deadlineNanos}, or returns earlier as {@link LockSupport#park()} does. */
  void parkUntil(long deadlineNanos);
}
