package dev.legate.cluster.raft;

import com.google.common.collect.Comparators;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Collection;

/** The one timer of a node's groups. It sends their heartbeats for a node in one message. */
final class HeartbeatTicker implements AutoCloseable {
  private static final Duration MAX_TICK_INTERVAL = Duration.ofMillis(20);

  private final Collection<RatisGroup> groups;
  private final ElectionTimeout timeout;
  private final PeerRouter router;
  private final Duration tickInterval;
  private final PeriodicTask task;
  private Deadline nextTick = Deadline.after(Duration.ZERO);
  private Deadline nextWindowAdvance = Deadline.after(Duration.ZERO);

  /** Serves the live view {@code groups}. */
  HeartbeatTicker(Collection<RatisGroup> groups, ElectionTimeout timeout, PeerRouter router) {
    this.groups = groups;
    this.timeout = timeout;
    this.router = router;
    tickInterval = Comparators.min(MAX_TICK_INTERVAL, timeout.getHeartbeatInterval().dividedBy(3));
    task = new PeriodicTask("raft-ticker", tickInterval, this::runTick);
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
      for (FollowerAppender appender : group.endpoint().appenders()) {
        if (appender.isHeartbeatDue(horizon)) {
          sendHeartbeats(appender.getFollowerName());
        }
      }
    }
    nextTick = Deadline.after(tickInterval);
  }

  /** Includes the heartbeats that are nearly due, which brings idle groups into one phase. */
  private void sendHeartbeats(String node) {
    Deadline horizon = Deadline.after(timeout.getHeartbeatInterval().dividedBy(2));
    HeartbeatBatch batch = new HeartbeatBatch();
    for (RatisGroup group : groups) {
      for (FollowerAppender appender : group.endpoint().appenders()) {
        if (appender.getFollowerName().equals(node) && appender.isHeartbeatDue(horizon)) {
          appender.addHeartbeat(batch);
        }
      }
    }
    batch.sendRequests(
        request -> router.startCall(node, request, ConsensusNode.CALL_TIMEOUT, () -> false));
  }
}
