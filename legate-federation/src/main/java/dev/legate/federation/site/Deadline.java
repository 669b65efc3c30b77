package dev.legate.federation.site;

import java.time.Duration;

/** A point on the monotonic clock. */
public record Deadline(long nanoTime) {
  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  public long getRemainingNanos() {
    return nanoTime - System.nanoTime();
  }

  public boolean isExpired() {
    return getRemainingNanos() <= 0;
  }
}
