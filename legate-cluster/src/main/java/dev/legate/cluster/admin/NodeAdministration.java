package dev.legate.cluster.admin;

import com.google.common.base.Throwables;
import com.google.protobuf.Empty;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.NodeReport;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.Shard;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.topology.PlacementPlanner;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Lists and changes the nodes of a site. Shards follow a change in the background. */
public final class NodeAdministration {
  private static final RpcMethod<Empty, NodeReport> GET_REPORT =
      RpcMethod.unary(
          "legate.Cluster/GetReport", Empty.getDefaultInstance(), NodeReport.getDefaultInstance());
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

  private final SiteCluster cluster;
  private final ShardRegistry shards;

  public NodeAdministration(SiteCluster cluster, ShardRegistry shards) {
    this.cluster = cluster;
    this.shards = shards;
  }

  public void register(RpcServer server) {
    server.register(GET_REPORT, (_, _) -> createReport());
  }

  public List<NodeDescription> describeNodes() {
    Topology topology = SiteTopology.read(cluster.syncCatalog());
    return List.copyOf(
        Parallel.computeAll(
                new LinkedHashSet<>(topology.getNodesList()), node -> describeNode(topology, node))
            .values());
  }

  /** Adds a node, which must already be running. */
  public void addNode(NodeAddress address) {
    requireRunning(address);
    updateTopology(topology -> withNode(topology, address));
  }

  /**
   * Moves a node's shards away, after which it leaves the site. It may be running or lost.
   *
   * @param force permits a site of fewer than three nodes, which survives no failure
   */
  public void removeNode(String name, boolean force) {
    // A name is never reused, so this can only be a repeat of the removal.
    if (SiteTopology.read(cluster.syncCatalog()).getRemovedNodesList().contains(name)) {
      return;
    }
    updateTopology(topology -> {
      Topology updated = withLeavingNode(topology, name);
      long remaining = updated.getNodesList().stream().filter(node -> !node.getLeaving()).count();
      if (remaining == 0) {
        throw new RefusedException(Refusal.Code.INVALID, name + " is the last node of the site");
      }
      if (remaining < PlacementPlanner.COPY_COUNT && !force) {
        throw new RefusedException(
            Refusal.Code.INVALID,
            "without %s the site would have %d nodes and survive no failure; replace the node, or force the removal"
                .formatted(name, remaining));
      }
      return updated;
    });
  }

  public void replaceNode(String name, NodeAddress replacement) {
    requireRunning(replacement);
    updateTopology(topology -> withNode(withLeavingNode(topology, name), replacement));
  }

  private static Topology withNode(Topology topology, NodeAddress address) {
    if (topology.getRemovedNodesList().contains(address.name())) {
      throw new RefusedException(
          Refusal.Code.INVALID,
          "node %s was removed, which revoked its certificate; add the machine under a new name"
              .formatted(address.name()));
    }
    if (Placements.findNode(topology, address.name()).isPresent()) {
      throw new RefusedException(
          Refusal.Code.ALREADY_EXISTS, "node %s is already in the site".formatted(address.name()));
    }
    return topology.toBuilder().addNodes(SiteTopology.toTopologyNode(address)).build();
  }

  private static Topology withLeavingNode(Topology topology, String name) {
    TopologyNode node =
        Placements.findNode(topology, name)
            .orElseThrow(() ->
                new RefusedException(
                    Refusal.Code.NOT_FOUND,
                    "site %s has no node %s".formatted(topology.getSite(), name)));
    return topology.toBuilder()
        .setNodes(topology.getNodesList().indexOf(node), node.toBuilder().setLeaving(true))
        .build();
  }

  private void updateTopology(UnaryOperator<Topology> change) {
    SiteTopology.update(cluster, Command.getDefaultInstance(), change);
  }

  private void requireRunning(NodeAddress address) {
    try {
      cluster
          .rpcClient()
          .getChannel(
              new NodeIdentity(cluster.site(), address.name()),
              address.host(),
              address.rpcPort(),
              NodeContext.CONTROL_CHANNEL)
          .call(GET_REPORT, Empty.getDefaultInstance(), REPORT_TIMEOUT);
    } catch (RpcException e) {
      throw new RefusedException(
          Refusal.Code.INVALID,
          "node %s does not answer at %s:%d (%s); start it with an empty data directory first"
              .formatted(
                  address.name(),
                  address.host(),
                  address.rpcPort(),
                  Throwables.getRootCause(e).getMessage()));
    }
  }

  private NodeReport createReport() {
    return NodeReport.newBuilder()
        .setReady(cluster.isReady())
        .addAllLedShards(shards.list().stream().filter(Shard::isLeader).map(Shard::id).toList())
        .putAllProblems(shards.describeProblems())
        .build();
  }

  private NodeDescription describeNode(Topology topology, TopologyNode node) {
    String name = node.getName();
    NodeReport report;
    NodeDescription.State state;
    try {
      report =
          cluster
              .getChannel(name, NodeContext.CONTROL_CHANNEL)
              .call(GET_REPORT, Empty.getDefaultInstance(), REPORT_TIMEOUT);
      state = report.getReady() ? NodeDescription.State.READY : NodeDescription.State.NOT_READY;
    } catch (RpcException | RefusedException e) {
      report = NodeReport.getDefaultInstance();
      state = NodeDescription.State.UNREACHABLE;
    }
    Predicate<ShardPlacement> isMember =
        shard -> !shard.getCreating() && shard.getMembersList().contains(name);
    return new NodeDescription(
        SiteTopology.toAddress(node),
        state,
        node.getLeaving(),
        selectShards(topology, isMember),
        report.getLedShardsList(),
        selectShards(
            topology,
            shard -> isMember.test(shard) != Placements.listDesiredMembers(shard).contains(name)),
        new TreeMap<>(report.getProblemsMap()));
  }

  private static List<Integer> selectShards(
      Topology topology, Predicate<ShardPlacement> condition) {
    return topology.getShardsList().stream().filter(condition).map(ShardPlacement::getId).toList();
  }
}
