package dev.legate.cluster;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.core.RefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds the peers that answer pings, which use the Raft port, but not calls to their RPC port. */
final class RpcPortProbe {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A pause of this node, or a connection from before the peer's restart, fails one probe. */
  private static final int MIN_FAILURE_COUNT = 2;

  /** In a larger site the peers take turns, except those whose last probe failed. */
  private static final int MAX_PROBES_PER_INTERVAL = 8;

  private final NodeContext context;
  private final Multiset<String> consecutiveFailures = ConcurrentHashMultiset.create();
  private long roundCount;

  RpcPortProbe(NodeContext context) {
    this.context = context;
  }

  void probePeers() {
    HealthMonitor health = context.consensus().health();
    List<String> peers =
        health.getOwnHealth().getLinkLatencyMicrosMap().keySet().stream().sorted().toList();
    consecutiveFailures.retainAll(peers);
    int turnCount = Math.ceilDiv(peers.size(), MAX_PROBES_PER_INTERVAL);
    long turn = roundCount++;
    List<String> duePeers = new ArrayList<>();
    for (String peer : peers) {
      if (turn++ % turnCount == 0 || consecutiveFailures.contains(peer)) {
        duePeers.add(peer);
      }
    }
    Parallel.runAll(
        duePeers,
        peer -> {
          if (probePeer(peer) || !health.isConnected(peer)) {
            consecutiveFailures.setCount(peer, 0);
          } else {
            consecutiveFailures.add(peer);
          }
        });
    health.setRpcUnreachablePeers(
        peers.stream()
            .filter(peer -> consecutiveFailures.count(peer) >= MIN_FAILURE_COUNT)
            .toList());
  }

  private boolean probePeer(String peer) {
    try {
      return context.getChannel(peer, NodeContext.CONTROL_CHANNEL).probeServer(TIMEOUT);
    } catch (RefusedException _) {
      // The peer has just been removed from the site.
      return false;
    }
  }
}
