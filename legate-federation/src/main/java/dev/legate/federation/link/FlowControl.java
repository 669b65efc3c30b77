package dev.legate.federation.link;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SendWindow.Permit;
import java.time.Duration;

/**
 * Limits what this node sends to one peer. Backlog follows the receiver's credit. The files of live
 * writes need no credit, and are limited only so that they build no long queue in a slow link.
 */
public final class FlowControl {
  /** The unit in which files travel and resume. */
  public static final int CHUNK_BYTES = 256 << 10;

  /** The time that a request may spend at the receiver without stalling the sender. */
  private static final Duration PROCESSING_ALLOWANCE = Duration.ofMillis(150);

  /** Used instead while the link has no queue; covers retransmissions after packet loss. */
  private static final Duration RETRANSMISSION_ALLOWANCE = Duration.ofSeconds(1);

  /** Heartbeats that are this much slower than their minimum show a queue in the link. */
  private static final Duration MAX_LINK_QUEUEING_DELAY = Duration.ofMillis(100);

  /** No window holds more than the link delivers in this time, so that no request times out. */
  private static final Duration MAX_TIME_IN_FLIGHT = Duration.ofSeconds(2);

  private static final long MAX_WINDOW_BYTES = 32 << 20;

  private final boolean throttleBacklog;

  /** One chunk for each connection, because under packet loss each adds to the rate. */
  private final long minWindowBytes;

  private final SendWindow backlog;
  private final SendWindow live;
  private final RateMeter backlogRate = new RateMeter();
  private long liveWindowBytes;
  private Duration baseRoundTripTime = MAX_TIME_IN_FLIGHT;
  private volatile boolean linkQueueing;
  private volatile long creditBytesPerSecond;

  FlowControl(FederationConfig config) {
    throttleBacklog = config.throttleBacklog();
    minWindowBytes = Math.min((long) config.bulkConnections() * CHUNK_BYTES, MAX_WINDOW_BYTES);
    liveWindowBytes = minWindowBytes;
    live = new SendWindow(Long.MAX_VALUE, minWindowBytes);
    // Even an unthrottled drain must fit in the heap.
    backlog = new SendWindow(Long.MAX_VALUE, throttleBacklog ? minWindowBytes : MAX_WINDOW_BYTES);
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
    Deadline expectedReply = Deadline.after(MAX_TIME_IN_FLIGHT);
    return () -> {
      resizeLiveWindow(linkQueueing || expectedReply.isExpired() ? -byteCount : byteCount);
      permit.close();
    };
  }

  /** Marks a flow of backlog as one that a user waits for, or removes the mark. */
  public void setUrgent(Flow flow, boolean urgent) {
    backlog.setUrgent(flow, urgent);
  }

  long getCreditBytesPerSecond() {
    return creditBytesPerSecond;
  }

  /** A peak, because replies come in bursts and one slow second must not shrink the credit. */
  long getBacklogBytesPerSecond() {
    return backlogRate.getPeakPerSecond();
  }

  synchronized void applyCredit(long bytesPerSecond, Duration roundTripTime) {
    // The base rises only while this node sends too little to cause a queue: the route has changed.
    boolean idle = getBacklogBytesPerSecond() == 0 && live.getInFlightBytes() < minWindowBytes;
    if (idle || roundTripTime.compareTo(baseRoundTripTime) < 0) {
      baseRoundTripTime = roundTripTime;
    }
    linkQueueing = roundTripTime.minus(baseRoundTripTime).compareTo(MAX_LINK_QUEUEING_DELAY) > 0;
    this.creditBytesPerSecond = bytesPerSecond;
    if (throttleBacklog) {
      Duration allowance = linkQueueing ? PROCESSING_ALLOWANCE : RETRANSMISSION_ALLOWANCE;
      long creditedBytes = bytesPerSecond * baseRoundTripTime.plus(allowance).toMillis() / 1000;
      long deliverableBytes = getBacklogBytesPerSecond() * MAX_TIME_IN_FLIGHT.toSeconds();
      backlog.setLimits(
          bytesPerSecond,
          Math.clamp(Math.min(creditedBytes, deliverableBytes), minWindowBytes, MAX_WINDOW_BYTES));
    }
  }

  private synchronized void resizeLiveWindow(long byteCount) {
    liveWindowBytes = Math.clamp(liveWindowBytes + byteCount, minWindowBytes, MAX_WINDOW_BYTES);
    live.setLimits(Long.MAX_VALUE, liveWindowBytes);
  }
}
