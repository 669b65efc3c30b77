package dev.legate.storage.scheduler;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** A clock that starts at zero and moves only when a test sets it. */
final class ManualClock implements MonotonicClock {
  private final Map<Thread, Long> deadlinesByThread = new ConcurrentHashMap<>();
  private volatile long nowNanos;

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public void parkUntil(long deadlineNanos) {
    deadlinesByThread.put(Thread.currentThread(), deadlineNanos);
    if (nowNanos < deadlineNanos) {
      LockSupport.park();
    }
    deadlinesByThread.remove(Thread.currentThread());
  }

  void setTime(Duration time) {
    nowNanos = time.toNanos();
    deadlinesByThread.keySet().forEach(LockSupport::unpark);
  }

  /** Returns once a thread waits for {@code deadline}. */
  void awaitParked(Duration deadline) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(1))
        .until(() -> deadlinesByThread.containsValue(deadline.toNanos()));
  }
}
