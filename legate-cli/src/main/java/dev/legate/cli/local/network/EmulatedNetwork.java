package dev.legate.cli.local.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The conditions and the bandwidth that all connections of the {@link LinkProxy}s share. */
public final class EmulatedNetwork {
  /** How far a sender may run ahead of the link, which absorbs the granularity of sleeping. */
  private static final long BURST_NANOS = Duration.ofMillis(5).toNanos();

  /** A longer turn would starve heartbeats on a slow link, and outlast a change of its speed. */
  private static final int TURNS_PER_SECOND = 50;

  private final Map<Route, Long> idleAtNanos = new HashMap<>();
  private NetworkConditions conditions;

  public EmulatedNetwork(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  public synchronized void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
    notifyAll();
  }

  synchronized Duration getRoundTripTime() {
    return conditions.roundTripTime();
  }

  /** Blocks while {@code route} is cut, and returns whether it had to wait. */
  synchronized boolean awaitOpen(Route route) throws InterruptedException {
    boolean wasBlocked = false;
    while (conditions.blockedRoutes().contains(route)) {
      wasBlocked = true;
      wait();
    }
    return wasBlocked;
  }

  /** Blocks for the time that {@code byteCount} bytes occupy {@code route}. */
  void consumeBandwidth(Route route, int byteCount) throws InterruptedException {
    int remainingBytes = byteCount;
    do {
      int turnBytes = (int) Math.min(remainingBytes, getMaxTurnBytes());
      remainingBytes -= turnBytes;
      long waitNanos = reserveBandwidth(route, turnBytes) - System.nanoTime() - BURST_NANOS;
      if (waitNanos > 0) {
        Thread.sleep(Duration.ofNanos(waitNanos));
      }
    } while (remainingBytes > 0);
  }

  private synchronized long getMaxTurnBytes() {
    return Math.max(1, conditions.bitsPerSecond() / Byte.SIZE / TURNS_PER_SECOND);
  }

  private synchronized long reserveBandwidth(Route route, int byteCount) {
    long nowNanos = System.nanoTime();
    long startNanos = Math.max(nowNanos, idleAtNanos.getOrDefault(route, nowNanos));
    long endNanos =
        startNanos + 1_000_000_000L * Byte.SIZE * byteCount / conditions.bitsPerSecond();
    idleAtNanos.put(route, endNanos);
    return endNanos;
  }
}
