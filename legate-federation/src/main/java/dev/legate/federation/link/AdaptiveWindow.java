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

  private long lastPollMillis;
  private boolean linkQueueing;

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

  /** The last request may exceed the window, so that one of any size can be sent. */
  public boolean hasRoom(long nowMillis) {
    bytesPerSecond *= StrictMath.exp((lastPollMillis - nowMillis) / 1e3);
    lastPollMillis = nowMillis;
    if (inFlightBytes >= sizeBytes / 2) {
      lastUsedMillis = nowMillis;
    } else if (nowMillis - lastUsedMillis > MAX_UNUSED_MILLIS) {
      sizeBytes = Math.max(minBytes, 2 * inFlightBytes);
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
    minLatencyMillis = Math.min(minLatencyMillis + 1, latencyMillis);
    long growth = latencyMillis < minLatencyMillis * 3 / 2 ? 3 * byteCount : byteCount;
    long change =
        latencyMillis > MAX_LATENCY_MILLIS ? -byteCount : linkQueueing ? -byteCount / 4 : growth;
    sizeBytes =
        Math.max(
            minBytes,
            budgets.stream()
                .mapToLong(ByteBudget::limitBytes)
                .reduce(sizeBytes + change, Math::min));
  }
}
