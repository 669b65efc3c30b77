package dev.legate.federation.link;

import java.util.List;

/**
 * The bytes that may be in flight on a link. While the window limits the sender, it grows fourfold
 * in each round trip while replies are prompt, and then twofold until the link builds a queue. So
 * it follows the product of bandwidth and delay, including the delay of retransmissions. It reads
 * no clock, and is not thread-safe.
 */
public final class AdaptiveWindow implements AutoCloseable {

  /** Keeps every request far from its timeout. */
  private static final long MAX_LATENCY_MILLIS = 2000;

  /** After this long without use, the link's capacity may have changed. */
  private static final long MAX_UNUSED_MILLIS = 2000;

  /** After a pause, the window restarts with what the link has carried in this time. */
  private static final double RESTART_SECONDS = 0.1;

  /** Bounds the restart, as a multiple of the minimum, for a link that has become slower. */
  private static final int MAX_RESTART_FACTOR = 8;

  private final long minBytes;
  private final List<ByteBudget> budgets;
  private long sizeBytes;
  private long inFlightBytes;
  private long lastUsedMillis;
  private long minLatencyMillis = MAX_LATENCY_MILLIS;

  /**
   * The bytes of recent replies, each weighted down by a factor of e for each second of its age.
   */
  private double bytesPerSecond;

  /** The highest {@link #bytesPerSecond} since the last late reply. */
  private double peakBytesPerSecond;

  private long lastPollMillis;
  private boolean linkQueueing;

  /** The replies to requests that started before this time are late because of a cut. */
  private long outageEndMillis = Long.MIN_VALUE;

  /** Below {@code minBytes} it ignores the budgets, so other windows cannot starve it. */
  public AdaptiveWindow(long minBytes, List<ByteBudget> budgets) {
    this.minBytes = minBytes;
    this.budgets = budgets;
    this.sizeBytes = minBytes;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  public long bytesPerSecond() {
    return (long) bytesPerSecond;
  }

  public void setLinkQueueing(boolean queueing) {
    linkQueueing = queueing;
  }

  /** Keeps the present size through a cut that the requests in flight outlast. */
  public void recordOutage(long nowMillis) {
    outageEndMillis = nowMillis;
    lastUsedMillis = nowMillis;
  }

  /** The last request may exceed the window, so that one of any size can be sent. */
  public boolean hasRoom(long nowMillis) {
    bytesPerSecond *= StrictMath.exp((lastPollMillis - nowMillis) / 1e3);
    lastPollMillis = nowMillis;
    if (inFlightBytes >= sizeBytes / 2) {
      lastUsedMillis = nowMillis;
    } else if (nowMillis - lastUsedMillis > MAX_UNUSED_MILLIS) {
      long restartBytes =
          Math.clamp(
              (long) (peakBytesPerSecond * RESTART_SECONDS),
              minBytes,
              MAX_RESTART_FACTOR * minBytes);
      sizeBytes = Math.max(restartBytes, 2 * inFlightBytes);
    }
    return inFlightBytes < minBytes
        || (inFlightBytes < sizeBytes && budgets.stream().allMatch(ByteBudget::hasRoom));
  }

  public void recordRequest(long byteCount) {
    inFlightBytes += byteCount;
    budgets.forEach(budget -> budget.addBytes(byteCount));
  }

  /** Returns to the budgets the bytes of requests whose replies nobody will record. */
  @Override
  public void close() {
    recordRequest(-inFlightBytes);
  }

  public void recordReply(long byteCount, long latencyMillis) {
    recordRequest(-byteCount);
    bytesPerSecond += (double) byteCount;
    if (lastPollMillis - latencyMillis < outageEndMillis) {
      return;
    }
    peakBytesPerSecond =
        latencyMillis > MAX_LATENCY_MILLIS ? 0 : Math.max(peakBytesPerSecond, bytesPerSecond);
    minLatencyMillis = Math.min(minLatencyMillis + 1, latencyMillis);
    long growth = latencyMillis < minLatencyMillis * 3 / 2 ? 3 * byteCount : byteCount;
    // Dropping every late byte would empty the window, and idle the link for several round trips.
    double excess = Math.clamp((double) latencyMillis / MAX_LATENCY_MILLIS - 1, 0, 0.75);
    long change =
        latencyMillis > MAX_LATENCY_MILLIS || linkQueueing
            ? (long) (-byteCount * (0.25 + excess))
            : growth;
    sizeBytes =
        Math.max(
            minBytes,
            budgets.stream()
                .mapToLong(ByteBudget::limitBytes)
                .reduce(sizeBytes + change, Math::min));
  }
}
