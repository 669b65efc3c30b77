package dev.legate.federation.link;

import com.google.common.collect.Sets;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.policy.BacklogCredit;
import dev.legate.core.policy.CongestionDetector;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The receiver's side of flow control: turns the latency of local writes into credits. */
public final class CreditIssuer {
  private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(3);

  /** A node that stalls can hold all that its senders have in flight, each byte twice. */
  private static final long RECEIVE_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** Local writes in one interval. */
  private static final int MIN_WRITES_UNDER_LOAD = 3;

  private final MeterRegistry meters;
  private final Map<NodeIdentity, Deadline> bulkSenders = new HashMap<>();
  private final CongestionDetector detector = new CongestionDetector();
  private final Map<NodeIdentity, BacklogCredit> credits = new HashMap<>();

  /** Spans several intervals, because a late heartbeat can leave one without any. */
  private Deadline backlogEnd = Deadline.after(Duration.ZERO);

  private int congestionLevel;
  private int writeCount;
  private boolean underLoad;
  private int loadLevel;
  private double maxGrowth = 1;

  public CreditIssuer(MeterRegistry meters) {
    this.meters = meters;
  }

  public synchronized void recordWriteLatency(Duration latency) {
    writeCount++;
    detector.addSample(TimeUnit.MICROSECONDS.convert(latency));
  }

  synchronized void closeInterval(
      boolean connected, boolean diskBehind, int measuredLoadLevel, double cpuHeadroom) {
    // Busy processors alone delay nobody on a node without users.
    loadLevel = writeCount > 0 || measuredLoadLevel > 1 ? measuredLoadLevel : 0;
    underLoad = writeCount >= MIN_WRITES_UNDER_LOAD;
    writeCount = 0;
    maxGrowth = underLoad ? cpuHeadroom : 1;
    congestionLevel = detector.closeInterval(!backlogEnd.isExpired(), connected);
    int diskLevel = diskBehind ? 1 : 0;
    if (!backlogEnd.isExpired()) {
      Map.of("commits", congestionLevel, "load", loadLevel, "disk", diskLevel)
          .forEach((signal, level) ->
              meters.counter("legate.link.congestion", "signal", signal).increment(level));
    }
    congestionLevel += diskLevel;
  }

  /** Returns the bytes that {@code sender} may have in flight: its share of this node's heap. */
  synchronized long issueWindow(NodeIdentity sender, boolean sendingBulk) {
    bulkSenders.put(sender, Deadline.after(sendingBulk ? BACKLOG_TIMEOUT : Duration.ZERO));
    bulkSenders.values().removeIf(Deadline::isExpired);
    return RECEIVE_BUDGET_BYTES / Sets.union(bulkSenders.keySet(), Set.of(sender)).size();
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
        underLoad && achievedBytesPerSecond == 0
            ? BacklogCredit.INITIAL_UNDER_LOAD
            : previous
                .limitGrowth(maxGrowth)
                .advance(
                    achievedBytesPerSecond, Math.max(congestionLevel, reducible ? loadLevel : 0));
    credits.put(sender, credit);
    return credit.bytesPerSecond();
  }
}
