package dev.legate.cluster.concurrent;

import java.time.Duration;

/** A moment on the monotonic clock. */
public record Deadline(long nanoTime) implements Comparable<Deadline> {
  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  @Override
  public int compareTo(Deadline other) {
    return Long.signum(nanoTime - other.nanoTime);
  }

  public boolean isExpired() {
    return nanoTime - System.nanoTime() <= 0;
  }

  /** Returns zero once the deadline has expired. */
  public Duration getRemaining() {
    return Duration.ofNanos(Math.max(0, nanoTime - System.nanoTime()));
  }
}
