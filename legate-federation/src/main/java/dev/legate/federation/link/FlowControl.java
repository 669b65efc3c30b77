package dev.legate.federation.link;

import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SendWindow.Permit;
import java.time.Duration;
import java.util.List;

/** What heartbeats say about a link, and the window for the files of calls and snapshots. */
public final class FlowControl {
  /** The smallest unit in which files travel and resume. */
  public static final int CHUNK_BYTES = 256 << 10;

  public static final long MIN_WINDOW_BYTES = 4L * CHUNK_BYTES;

  /** Heartbeats that are this much slower than their minimum show a queue in the link. */
  private static final Duration MAX_LINK_QUEUEING_DELAY = Duration.ofMillis(100);

  /** Live files keep about this much in flight, and must not shrink the share of a backlog. */
  private static final long MAX_UNCOUNTED_BYTES = 2 * MIN_WINDOW_BYTES;

  private final ByteBudget peerBudget = new ByteBudget(Long.MAX_VALUE);
  private final ByteBudget nodeBudget;
  private final SendWindow window;
  private final RateMeter totalRate = new RateMeter();
  private Duration baseRoundTripTime = Duration.ofSeconds(2);
  private volatile boolean linkQueueing;

  FlowControl(ByteBudget nodeBudget) {
    this.nodeBudget = nodeBudget;
    this.window = new SendWindow(createWindow());
  }

  /** Returns a window that shares the limits of this node's heap and of the peer's. */
  public AdaptiveWindow createWindow() {
    return new AdaptiveWindow(MIN_WINDOW_BYTES, List.of(nodeBudget, peerBudget));
  }

  public Permit acquireLive(Flow flow, long byteCount) {
    Permit permit = window.acquire(flow, byteCount);
    totalRate.add(byteCount);
    return permit;
  }

  /** Counts a request of the streams that has ended. */
  public void countStreamBytes(long costBytes) {
    totalRate.add(costBytes);
  }

  public boolean isLinkQueueing() {
    return linkQueueing;
  }

  /** Returns whether the peer should count this node when it divides its heap among its senders. */
  boolean needsWindowShare() {
    return peerBudget.getUsedBytes() > MAX_UNCOUNTED_BYTES;
  }

  private boolean isSendingBulk() {
    return totalRate.getPeakPerSecond() > 0;
  }

  void limitWindows(long byteCount) {
    peerBudget.setLimit(byteCount);
  }

  synchronized void recordRoundTripTime(Duration roundTripTime) {
    // The base rises only while this node sends no bulk data: the route has changed.
    if (!isSendingBulk() || roundTripTime.compareTo(baseRoundTripTime) < 0) {
      baseRoundTripTime = roundTripTime;
    }
    linkQueueing = roundTripTime.minus(baseRoundTripTime).compareTo(MAX_LINK_QUEUEING_DELAY) > 0;
    window.setLinkQueueing(linkQueueing);
  }
}
