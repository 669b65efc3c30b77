package dev.legate.federation.link;

/**
 * The bytes that may be in flight on a link. While the window limits the sender, it doubles in each
 * round trip, until the link builds a queue. So it follows the product of bandwidth and delay,
 * including the delay of retransmissions. It reads no clock, and is not thread-safe.
 */
public final class AdaptiveWindow {
  /** Twice what 1 Gbit/s carries in 200 ms, if the heap allows: it holds each byte twice. */
  private static final long MAX_BYTES = Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 20);

  /** Keeps every request far from its timeout. */
  private static final long MAX_LATENCY_MILLIS = 2000;

  /** After this long without use, the link's capacity may have changed. */
  private static final long MAX_UNUSED_MILLIS = 2000;

  private final long minBytes;
  private long sizeBytes;
  private long inFlightBytes;
  private long lastUsedMillis;
  private boolean linkQueueing;

  public AdaptiveWindow(long minBytes) {
    this.minBytes = Math.min(minBytes, MAX_BYTES);
    this.sizeBytes = this.minBytes;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  public long inFlightBytes() {
    return inFlightBytes;
  }

  public void setLinkQueueing(boolean queueing) {
    linkQueueing = queueing;
  }

  /** The last request may exceed the window, so that one of any size can be sent. */
  public boolean hasRoom(long nowMillis) {
    if (inFlightBytes >= sizeBytes / 2) {
      lastUsedMillis = nowMillis;
    } else if (nowMillis - lastUsedMillis > MAX_UNUSED_MILLIS) {
      sizeBytes = Math.max(minBytes, 2 * inFlightBytes);
    }
    return inFlightBytes < sizeBytes;
  }

  public void recordRequest(long byteCount) {
    inFlightBytes += byteCount;
  }

  public void recordReply(long byteCount, long latencyMillis) {
    inFlightBytes -= byteCount;
    long change =
        latencyMillis > MAX_LATENCY_MILLIS ? -byteCount : linkQueueing ? -byteCount / 4 : byteCount;
    sizeBytes = Math.clamp(sizeBytes + change, minBytes, MAX_BYTES);
  }
}
