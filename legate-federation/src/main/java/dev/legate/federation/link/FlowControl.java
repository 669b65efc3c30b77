package dev.legate.federation.link;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.policy.BacklogCredit;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SendWindow.Permit;
import java.time.Duration;

/**
 * Limits what this node sends to one peer. Backlog follows the receiver's credit. The files of live
 * writes need no credit, and are limited only so that they build no long queue in a slow link.
 */
public final class FlowControl {
  /** The time that a request may spend at the receiver without stalling the sender. */
  private static final Duration PROCESSING_ALLOWANCE = Duration.ofMillis(150);

  private static final Duration MAX_LIVE_QUEUEING_DELAY = Duration.ofMillis(500);
  private static final long MIN_LIVE_WINDOW_BYTES = 512 << 10;
  private static final long INITIAL_LIVE_WINDOW_BYTES = 1 << 20;
  private static final long MAX_LIVE_WINDOW_BYTES = 32 << 20;

  private final boolean throttleBacklog;
  private final SendWindow backlog =
      new SendWindow(BacklogCredit.INITIAL.bytesPerSecond(), INITIAL_LIVE_WINDOW_BYTES);
  private final SendWindow live = new SendWindow(Long.MAX_VALUE, INITIAL_LIVE_WINDOW_BYTES);
  private final RateMeter backlogRate = new RateMeter(Duration.ofSeconds(1));
  private long liveWindowBytes = INITIAL_LIVE_WINDOW_BYTES;
  private volatile Duration baseRoundTripTime = Duration.ZERO;
  private volatile long creditBytesPerSecond;

  FlowControl(boolean throttleBacklog) {
    this.throttleBacklog = throttleBacklog;
    if (!throttleBacklog) {
      // Even an unthrottled drain must fit in the heap.
      backlog.setLimits(Long.MAX_VALUE, MAX_LIVE_WINDOW_BYTES);
    }
  }

  public Permit acquireBacklog(Flow flow, long costBytes) {
    Permit permit = backlog.acquire(flow, costBytes);
    return () -> {
      backlogRate.add(costBytes);
      permit.close();
    };
  }

  public Permit acquireLive(Flow flow, long byteCount) {
    Permit permit = live.acquire(flow, byteCount);
    Deadline expectedReply = Deadline.after(baseRoundTripTime.plus(MAX_LIVE_QUEUEING_DELAY));
    return () -> {
      resizeLiveWindow(expectedReply.isExpired() ? -byteCount : byteCount);
      permit.close();
    };
  }

  /** Moves a flow of backlog ahead of all that no user waits for, or back. */
  public void setUrgent(Flow flow, boolean urgent) {
    backlog.setUrgent(flow, urgent);
  }

  long getCreditBytesPerSecond() {
    return creditBytesPerSecond;
  }

  long getBacklogBytesPerSecond() {
    return (long) backlogRate.getPerSecond();
  }

  void applyCredit(long bytesPerSecond, Duration baseRoundTripTime) {
    this.baseRoundTripTime = baseRoundTripTime;
    this.creditBytesPerSecond = bytesPerSecond;
    if (throttleBacklog) {
      long windowMillis = baseRoundTripTime.plus(PROCESSING_ALLOWANCE).toMillis();
      backlog.setLimits(bytesPerSecond, bytesPerSecond * windowMillis / 1000);
    }
  }

  private synchronized void resizeLiveWindow(long byteCount) {
    liveWindowBytes =
        Math.clamp(liveWindowBytes + byteCount, MIN_LIVE_WINDOW_BYTES, MAX_LIVE_WINDOW_BYTES);
    live.setLimits(Long.MAX_VALUE, liveWindowBytes);
  }
}
