package dev.legate.cli.local.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The conditions and the bandwidth that all connections of the {@link LinkProxy}s share. */
public final class EmulatedNetwork {
  /** How far a sender may run ahead of the link, which absorbs the granularity of sleeping. */
  private static final long BURST_NANOS = Duration.ofMillis(5).toNanos();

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
    long waitNanos = reserveBandwidth(route, byteCount) - System.nanoTime() - BURST_NANOS;
    if (waitNanos > 0) {
      Thread.sleep(Duration.ofNanos(waitNanos));
    }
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
