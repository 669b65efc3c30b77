package dev.legate.cluster.health;

import dev.legate.cluster.proto.NodeHealth;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Decides whether a node of a large site leaves new requests to its peers, because its short stalls
 * would make them the site's slowest. journal/push-tail.md has the choice of the constants.
 */
final class StallPolicy {
  static final Duration HOLD_TIME = Duration.ofSeconds(5);

  private static final double MIN_SHARE = 0.02;
  private static final int BASELINE_FACTOR = 3;

  /**
   * The share of an avoided node counts this many times, so that similar nodes do not alternate.
   */
  private static final int HYSTERESIS_FACTOR = 2;

  /** A site spares one of this many nodes, not counting those that one shard needs. */
  private static final int NODES_PER_SPARE_NODE = 4;

  private static final int REQUIRED_NODE_COUNT = 3;

  /**
   * This node's shares since the oldest report of a peer. Only the least counts: after a stall of
   * the whole site, each node would otherwise compare its new share with old ones, and all would
   * decline requests.
   */
  private final Deque<Double> recentShares = new ArrayDeque<>(List.of(0.0));

  private Duration timeBelowLimit = HOLD_TIME;

  /**
   * Returns whether requests should avoid this node.
   *
   * @param peers the peers that answer
   * @param nodeCount the size of the site
   * @param reportAgeCount the greatest age of a report in {@code peers}, in calls of this method
   * @param elapsed the time since the previous call
   */
  boolean shouldAvoid(
      NodeHealth own,
      Collection<NodeHealth> peers,
      int nodeCount,
      int reportAgeCount,
      Duration elapsed) {
    recentShares.add(own.getStallShare());
    while (recentShares.size() > reportAgeCount + 1) {
      recentShares.remove();
    }
    double score = Collections.min(recentShares) * getWeight(own);
    double medianShare =
        peers.stream()
            .mapToDouble(NodeHealth::getStallShare)
            .sorted()
            .skip(peers.size() / 2)
            .findFirst()
            .orElse(0);
    timeBelowLimit =
        score > MIN_SHARE + BASELINE_FACTOR * medianShare
            ? Duration.ZERO
            : timeBelowLimit.plus(elapsed);
    long betterCount =
        peers.stream()
            .filter(peer ->
                peer.getReady()
                    && !peer.getWithdrawn()
                    && peer.getStallShare() * getWeight(peer) < score)
            .count();
    int spareCount = (nodeCount - REQUIRED_NODE_COUNT) / NODES_PER_SPARE_NODE;
    return timeBelowLimit.compareTo(HOLD_TIME) < 0 && betterCount >= nodeCount - spareCount;
  }

  private static int getWeight(NodeHealth node) {
    return node.getAvoided() ? HYSTERESIS_FACTOR : 1;
  }
}
