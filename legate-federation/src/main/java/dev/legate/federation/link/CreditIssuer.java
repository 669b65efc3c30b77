package dev.legate.federation.link;

import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.policy.BacklogCredit;
import dev.legate.core.policy.CongestionDetector;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The receiver's side of flow control: turns the latency of local writes into credits. */
public final class CreditIssuer {
  private final CongestionDetector detector = new CongestionDetector();
  private final Map<NodeIdentity, BacklogCredit> credits = new HashMap<>();
  private boolean receivingBacklog;
  private boolean congested;

  public synchronized void recordWriteLatency(Duration latency) {
    detector.addSample(TimeUnit.MICROSECONDS.convert(latency));
  }

  synchronized void closeInterval() {
    congested = detector.closeInterval(receivingBacklog);
    receivingBacklog = false;
  }

  /** Returns the rate that {@code sender} may use until its next heartbeat. */
  synchronized long issueCredit(NodeIdentity sender, long achievedBytesPerSecond) {
    receivingBacklog |= achievedBytesPerSecond > 0;
    BacklogCredit credit =
        credits
            .getOrDefault(sender, BacklogCredit.INITIAL)
            .advance(achievedBytesPerSecond, congested);
    credits.put(sender, credit);
    return credit.bytesPerSecond();
  }
}
