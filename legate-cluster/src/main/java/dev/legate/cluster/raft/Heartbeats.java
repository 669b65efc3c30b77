package dev.legate.cluster.raft;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.proto.NodeHealth;
import dev.legate.cluster.proto.NodePing;
import dev.legate.cluster.proto.NodePingReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The one timer and the one periodic message of a node's groups. The heartbeats of all groups
 * travel in the pings of the {@link HealthMonitor}, so an idle group sends nothing of its own.
 */
final class Heartbeats {
  static final Duration TICK_INTERVAL = HealthMonitor.PING_INTERVAL;

  /** A ping does not wait for the previous one, which a lost packet may delay. */
  private static final int MAX_PENDING_PINGS = 3;

  private final Map<Integer, RaftGroup> groups;
  private final ElectionTimeout timeout;
  private final Function<String, NodePing.Builder> pingFactory;
  private final Consumer<String> replacementListener;
  private final Set<String> pingedNodes = new HashSet<>();
  private final Multiset<String> pendingPings = ConcurrentHashMultiset.create();
  private Deadline nextTick = Deadline.after(Duration.ofDays(1));
  private Deadline nextWindowAdvance = Deadline.after(Duration.ZERO);

  /**
   * Serves the live view {@code groups}.
   *
   * @param pingFactory creates the ping for a node, without the groups' heartbeats
   * @param replacementListener takes each node that reports a restore without this one
   */
  Heartbeats(
      Map<Integer, RaftGroup> groups,
      ElectionTimeout timeout,
      Function<String, NodePing.Builder> pingFactory,
      Consumer<String> replacementListener) {
    this.pingFactory = pingFactory;
    this.replacementListener = replacementListener;
    this.groups = groups;
    this.timeout = timeout;
  }

  /** A timeout of a single tick would expire whenever a heartbeat is late at all. */
  static int countTicks(Duration timeout) {
    return (int) Math.max(2, Math.ceilDiv(timeout.toNanos(), TICK_INTERVAL.toNanos()));
  }

  /** Pings {@code node} directly. Only the thread of {@link #runTick} may call this. */
  CompletableFuture<NodeHealth> pingNode(String node, PeerClient client) {
    pingedNodes.add(node);
    return client
        .startCall(node, createPing(node), ConsensusNode.CALL_TIMEOUT, () -> false)
        .thenApply(reply -> receiveReply(node, reply));
  }

  NodePingReply answerPing(NodePing ping, NodeHealth health) {
    NodePingReply.Builder reply = NodePingReply.newBuilder().setHealth(health);
    for (NodePing.Group heartbeat : ping.getGroupsList()) {
      RaftGroup group = groups.get(heartbeat.getId());
      if (group != null) {
        group.receiver().receiveHeartbeat(ping.getSender(), heartbeat).ifPresent(reply::addGroups);
      }
    }
    return reply.build();
  }

  /** Follows each round of pings, and also pings the followers that the round did not reach. */
  void runTick(HealthMonitor health, PeerRouter router) {
    timeout.recordDelay(System.nanoTime() - nextTick.nanoTime());
    if (nextWindowAdvance.isExpired()) {
      nextWindowAdvance = Deadline.after(Duration.ofSeconds(1));
      timeout.advanceWindow();
    }
    pingedNodes.removeIf(node -> health.findRelay(node).isPresent());
    int timeoutTickCount = countTicks(timeout.getCurrent());
    for (RaftGroup group : groups.values()) {
      group.runTick(timeoutTickCount);
      for (String node : group.listFollowers()) {
        if (pingedNodes.add(node) && pendingPings.count(node) < MAX_PENDING_PINGS) {
          pendingPings.add(node);
          var _ =
              router
                  .startCall(node, createPing(node), ConsensusNode.CALL_TIMEOUT, () -> false)
                  .thenApply(reply -> receiveReply(node, reply))
                  .whenComplete((_, _) -> pendingPings.remove(node));
        }
      }
    }
    pingedNodes.clear();
    nextTick = Deadline.after(TICK_INTERVAL);
  }

  private PeerRequest createPing(String node) {
    NodePing.Builder ping = pingFactory.apply(node);
    groups.values().forEach(group -> group.createHeartbeat(node).ifPresent(ping::addGroups));
    return new PeerRequest(PeerRequest.Operation.PING, 0, ping.build().toByteArray());
  }

  private NodeHealth receiveReply(String node, byte[] encoded) {
    NodePingReply reply = PeerReply.parseContent(NodePingReply.parser(), encoded);
    if (reply.getSenderReplaced()) {
      replacementListener.accept(node);
      throw new UncheckedIOException(new IOException(node + " was restored without this node"));
    }
    for (NodePingReply.Group answer : reply.getGroupsList()) {
      RaftGroup group = groups.get(answer.getId());
      if (group != null) {
        group.receiver().receiveHeartbeatReply(node, answer);
      }
    }
    return reply.getHealth();
  }
}
