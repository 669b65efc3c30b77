package dev.legate.cluster.raft;

import com.google.common.collect.Comparators;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.Collection;

/** The one timer of a node's groups. */
final class HeartbeatTicker implements AutoCloseable {
  private static final Duration MAX_TICK_INTERVAL = Duration.ofMillis(25);

  private final Collection<RatisGroup> groups;
  private final ElectionTimeout timeout;
  private final Duration tickInterval;
  private final PeriodicTask task;
  private Deadline nextTick = Deadline.after(Duration.ZERO);
  private Deadline nextWindowAdvance = Deadline.after(Duration.ZERO);

  /** Serves the live view {@code groups}. */
  HeartbeatTicker(Collection<RatisGroup> groups, ElectionTimeout timeout, Scheduler scheduler) {
    this.groups = groups;
    this.timeout = timeout;
    tickInterval = Comparators.min(MAX_TICK_INTERVAL, timeout.getHeartbeatInterval().dividedBy(3));
    task = scheduler.createTask("raft-ticker", tickInterval, this::runTick);
  }

  void start() {
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  private void runTick() {
    timeout.recordDelay(System.nanoTime() - nextTick.nanoTime());
    if (nextWindowAdvance.isExpired()) {
      nextWindowAdvance = Deadline.after(Duration.ofSeconds(1));
      timeout.advanceWindow();
    }
    // A heartbeat is sent at the tick that is nearest to its time.
    Deadline horizon = Deadline.after(tickInterval.dividedBy(2));
    for (RatisGroup group : groups) {
      group.signalIfChanged();
      group.endpoint().sendDueHeartbeats(horizon);
    }
    nextTick = Deadline.after(tickInterval);
  }
}
