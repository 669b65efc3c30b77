package dev.legate.cluster.health;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.legate.cluster.proto.NodeHealth;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether a node is so much worse than its peers that it should leave the work to them. */
final class WithdrawalPolicy {
  /** How long a node stays withdrawn after its last bad measurement. */
  static final Duration HOLD_TIME = Duration.ofSeconds(5);

  private static final int BASELINE_FACTOR = 3;
  private static final long MARGIN_MICROS = 8_000;

  /** After a longer pause, the copies need time to catch up. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  /** How long a node must be healthy to forget the withdrawals that its own load caused. */
  private static final Duration TOLERANCE_TIME = Duration.ofMinutes(2);

  private static final int MAX_DISK_TOLERANCE = 8;
  private static final Duration MAX_UNREACHABLE_TIME = Duration.ofSeconds(2);

  private final String self;
  private Optional<String> reason = Optional.empty();
  private Duration healthyTime = Duration.ZERO;
  private Duration slowDiskTime = Duration.ZERO;
  private Duration unreachableTime = Duration.ZERO;
  private int diskTolerance = 1;
  private volatile List<String> leavingNodes = List.of();

  WithdrawalPolicy(String self) {
    this.self = self;
  }

  /**
   * Returns why this node is withdrawn, or empty if it is not.
   *
   * @param peers the peers that answer, by name
   * @param nodeCount the size of the site
   * @param elapsed the time since the previous call
   */
  Optional<String> evaluateHealth(
      NodeHealth own, Map<String, NodeHealth> peers, int nodeCount, Duration elapsed) {
    unreachableTime =
        isUnreachable(own, peers.values(), nodeCount)
            ? unreachableTime.plus(elapsed)
            : Duration.ZERO;
    // One long round is this node's own pause. The peers need not be ready, because this node may
    // lead the shard that they wait for.
    if (unreachableTime.compareTo(Comparators.max(MAX_UNREACHABLE_TIME, elapsed)) > 0) {
      return Optional.of("no peer can connect to it");
    }
    Optional<String> diskProblem =
        compareLatency(
            "disk",
            own.getDiskLatencyMicros(),
            peers.values().stream().map(NodeHealth::getDiskLatencyMicros),
            diskTolerance);
    Optional<String> problem =
        elapsed.compareTo(MAX_PAUSE) > 0
            ? Optional.of("it was paused for " + elapsed)
            : diskProblem.or(() -> findNetworkProblem(own, peers.values(), nodeCount));
    healthyTime = problem.isPresent() ? Duration.ZERO : healthyTime.plus(elapsed);
    reason = problem.or(() -> reason.filter(_ -> healthyTime.compareTo(HOLD_TIME) < 0));
    updateDiskTolerance(diskProblem.isPresent() ? elapsed : Duration.ZERO);
    // If too many nodes withdraw at once, those with the greater names return.
    int servingCount =
        Maps.filterEntries(
                peers,
                peer ->
                    peer.getValue().getReady()
                        && (!peer.getValue().getWithdrawn()
                            || (own.getWithdrawn() && peer.getKey().compareTo(self) > 0)))
            .size();
    long leavingCount = leavingNodes.stream().filter(peers::containsKey).count();
    return reason.filter(_ -> servingCount > (nodeCount - leavingCount) / 2);
  }

  /** Leaving nodes are never ready, so those that answer do not count towards the site's size. */
  void setLeavingNodes(List<String> names) {
    leavingNodes = names;
  }

  /**
   * A disk that recovers as soon as its node withdraws was only waiting for busy processors. The
   * nodes of a saturated site would otherwise pass their load around without end.
   */
  private void updateDiskTolerance(Duration addedSlowTime) {
    slowDiskTime = slowDiskTime.plus(addedSlowTime);
    if (reason.isEmpty() && slowDiskTime.isPositive()) {
      if (slowDiskTime.compareTo(HOLD_TIME) < 0) {
        diskTolerance = Math.min(MAX_DISK_TOLERANCE, 2 * diskTolerance);
      }
      slowDiskTime = Duration.ZERO;
    } else if (healthyTime.compareTo(TOLERANCE_TIME) >= 0) {
      diskTolerance = 1;
    }
  }

  private boolean isUnreachable(NodeHealth own, Collection<NodeHealth> peers, int nodeCount) {
    return (own.getReady() || own.getWithdrawn())
        && peers.stream().noneMatch(peer -> peer.containsLinkLatencyMicros(self))
        && peers.stream().filter(peer -> peer.getLinkLatencyMicrosCount() > 0).count()
            > nodeCount / 2;
  }

  private Optional<String> findNetworkProblem(
      NodeHealth own, Collection<NodeHealth> peers, int nodeCount) {
    if (peers.stream().filter(peer -> peer.getRpcUnreachablePeersList().contains(self)).count()
        > nodeCount / 2) {
      return Optional.of("most nodes cannot reach its rpcPort");
    }
    // A slow peer affects one link, whereas a slow network interface affects all.
    long bestLinkMicros =
        own.getLinkLatencyMicrosMap().values().stream().min(Long::compare).orElse(0L);
    return compareLatency(
        "network",
        bestLinkMicros,
        peers.stream()
            .flatMap(peer ->
                Maps.filterKeys(peer.getLinkLatencyMicrosMap(), node -> !node.equals(self))
                    .values()
                    .stream()),
        /* tolerance= */ 1);
  }

  private Optional<String> compareLatency(
      String resource, long ownMicros, Stream<Long> peerMicros, int tolerance) {
    // No limit is lower, and the links of a site of 30 nodes are too many to sort in each round.
    if (ownMicros <= MARGIN_MICROS / 2) {
      return Optional.empty();
    }
    List<Long> sorted = peerMicros.filter(micros -> micros > 0).sorted().toList();
    if (sorted.isEmpty()) {
      return Optional.empty();
    }
    long baselineMicros = sorted.get(sorted.size() / 2);
    long limitMicros =
        tolerance
            * (MARGIN_MICROS + BASELINE_FACTOR * baselineMicros)
            / (reason.isPresent() ? 2 : 1);
    return ownMicros > limitMicros
        ? Optional.of(
            "its %s latency is %.1f ms, and that of its peers %.1f ms"
                .formatted(resource, ownMicros / 1e3, baselineMicros / 1e3))
        : Optional.empty();
  }
}
