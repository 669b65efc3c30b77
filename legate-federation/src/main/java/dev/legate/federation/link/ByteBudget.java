package dev.legate.federation.link;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that several {@link AdaptiveWindow}s have in flight together. Thread-safe. */
public final class ByteBudget {
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile long limitBytes;

  public ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long limitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  void setLimit(long byteCount) {
    limitBytes = byteCount;
  }

  boolean hasRoom() {
    return usedBytes.get() < limitBytes;
  }

  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
