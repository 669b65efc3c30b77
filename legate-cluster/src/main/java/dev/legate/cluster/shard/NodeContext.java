package dev.legate.cluster.shard;

import dev.legate.cluster.ClusterConfig;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.raft.ConsensusNode;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.NodeStore;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** The parts of a node that all of its shards share. */
public record NodeContext(
    NodeSettings settings,
    ClusterConfig config,
    NodeStore store,
    ConsensusNode consensus,
    SiteTopology topology,
    RpcClient rpcClient,
    Listeners listeners,
    Scheduler scheduler,
    MeterRegistry meters) {
  /** The purpose of the connection for small calls. */
  public static final String CONTROL_CHANNEL = "cluster-control";

  public String nodeName() {
    return settings.self().name();
  }

  /** Returns the results of commands that were refused before they reached a log. */
  public List<CommandResult> refuseAll(int commandCount, RefusedException refused) {
    return Collections.nCopies(commandCount, refused.toResult(settings.site()));
  }

  /**
   * Moves the avoided nodes to the end, and after them those that are withdrawn or not connected.
   * Keeps the order otherwise.
   */
  void sortByHealth(List<String> nodes) {
    moveToEndUnless(nodes, consensus.health()::isResponsive);
    moveToEndUnless(nodes, consensus.health()::isHealthy);
  }

  private static void moveToEndUnless(List<String> nodes, Predicate<String> isPreferred) {
    List<String> others = nodes.stream().filter(isPreferred.negate()).toList();
    nodes.removeAll(others);
    nodes.addAll(others);
  }

  RefusedException createOutageRefusal(int shardId) {
    return new RefusedException(
        Refusal.Code.UNAVAILABLE,
        "shard %d of site %s has no working majority of its nodes; %s"
            .formatted(
                shardId,
                settings.site(),
                consensus.isReplaced()
                    ? "the site was restored without node %s, whose log has the details"
                        .formatted(nodeName())
                    : consensus.describeOutage(shardId).map(reason -> reason + "; ").orElse("")
                        + "try again later"));
  }

  public RpcChannel getChannel(String node, String purpose) {
    NodeAddress address =
        topology
            .findAddress(node)
            .orElseThrow(() ->
                new RefusedException(
                    Refusal.Code.UNAVAILABLE,
                    "node " + node + " is not in site " + settings.site()));
    return rpcClient.getChannel(
        new NodeIdentity(settings.site(), node), address.host(), address.rpcPort(), purpose);
  }
}
