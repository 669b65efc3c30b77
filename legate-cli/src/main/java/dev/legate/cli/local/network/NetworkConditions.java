package dev.legate.cli.local.network;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Set;

/**
 * The state of the emulated network.
 *
 * @param roundTripTime the delay between any two sites
 * @param bitsPerSecond the bandwidth between any two sites, in each direction
 * @param blockedRoutes the directions in which nothing is delivered
 */
public record NetworkConditions(
    Duration roundTripTime, long bitsPerSecond, Set<Route> blockedRoutes) {
  public static final long UNLIMITED_BANDWIDTH = Long.MAX_VALUE;

  public NetworkConditions {
    blockedRoutes = Set.copyOf(blockedRoutes);
  }

  public static NetworkConditions defaults() {
    return new NetworkConditions(Duration.ofMillis(190), 1_000_000_000, Set.of());
  }

  public NetworkConditions withRoundTripTime(Duration roundTripTime) {
    return new NetworkConditions(roundTripTime, bitsPerSecond, blockedRoutes);
  }

  public NetworkConditions withBandwidth(long bitsPerSecond) {
    return new NetworkConditions(roundTripTime, bitsPerSecond, blockedRoutes);
  }

  public NetworkConditions block(Set<Route> routes) {
    return new NetworkConditions(roundTripTime, bitsPerSecond, Sets.union(blockedRoutes, routes));
  }

  public NetworkConditions unblock(Set<Route> routes) {
    return new NetworkConditions(
        roundTripTime, bitsPerSecond, Sets.difference(blockedRoutes, routes));
  }

  public NetworkConditions unblockAll() {
    return unblock(blockedRoutes);
  }
}
