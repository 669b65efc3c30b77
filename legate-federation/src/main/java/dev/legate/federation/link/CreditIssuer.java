package dev.legate.federation.link;

import com.google.common.collect.Comparators;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.policy.BacklogCredit;
import dev.legate.core.policy.CongestionDetector;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The receiver's side of flow control: turns the latency of local writes into credits. */
public final class CreditIssuer {
  private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(3);

  /** If every delivery of an interval waits this long, backlog arrives faster than it commits. */
  private static final Duration MAX_STANDING_QUEUE = Duration.ofMillis(100);

  private final CongestionDetector detector = new CongestionDetector();
  private final Map<NodeIdentity, BacklogCredit> credits = new HashMap<>();

  /** Spans several intervals, because a late heartbeat can leave one without any. */
  private Deadline backlogEnd = Deadline.after(Duration.ZERO);

  private int congestionLevel;
  private boolean hasLocalWrites;
  private int loadLevel;
  private Optional<Duration> shortestBacklogWait = Optional.empty();

  public synchronized void recordWriteLatency(Duration latency) {
    hasLocalWrites = true;
    detector.addSample(TimeUnit.MICROSECONDS.convert(latency));
  }

  synchronized void recordBacklogWait(Duration wait) {
    shortestBacklogWait = Optional.of(Comparators.min(wait, shortestBacklogWait.orElse(wait)));
  }

  synchronized void closeInterval(boolean connected, boolean diskBehind, int measuredLoadLevel) {
    // Busy processors alone delay nobody on a node without users.
    loadLevel = hasLocalWrites || measuredLoadLevel > 1 ? measuredLoadLevel : 0;
    hasLocalWrites = false;
    congestionLevel = detector.closeInterval(!backlogEnd.isExpired(), connected);
    if (diskBehind || shortestBacklogWait.orElse(Duration.ZERO).compareTo(MAX_STANDING_QUEUE) > 0) {
      congestionLevel++;
    }
    shortestBacklogWait = Optional.empty();
  }

  /** Returns the rate that {@code sender} may use until its next heartbeat. */
  synchronized long issueCredit(NodeIdentity sender, long achievedBytesPerSecond) {
    if (achievedBytesPerSecond > 0) {
      backlogEnd = Deadline.after(BACKLOG_TIMEOUT);
    }
    BacklogCredit previous = credits.getOrDefault(sender, BacklogCredit.INITIAL);
    // Other work may keep the node busy for good, so this signal leaves a usable rate.
    boolean reducible =
        Math.min(previous.bytesPerSecond(), achievedBytesPerSecond)
            > 2 * BacklogCredit.MIN_USABLE_RATE;
    BacklogCredit credit =
        previous.advance(
            achievedBytesPerSecond, Math.max(congestionLevel, reducible ? loadLevel : 0));
    credits.put(sender, credit);
    return credit.bytesPerSecond();
  }
}
