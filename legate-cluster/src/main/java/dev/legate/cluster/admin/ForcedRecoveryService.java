package dev.legate.cluster.admin;

import dev.legate.cluster.admin.ForcedRecovery.Outcome;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.ForcedRecoveryResult;
import dev.legate.cluster.proto.LostNodes;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ForcedRecovery} on all surviving nodes of a site, while they are running. */
public final class ForcedRecoveryService implements ForcedRecovery.LocalMembers {
  /** Needs no working shard, so its caller authenticates with a node's private key. */
  public static final RpcMethod<LostNodes, ForcedRecoveryResult> RECOVER_SITE =
      createMethod("legate.Cluster/ForceSiteRecovery");

  private static final RpcMethod<LostNodes, ForcedRecoveryResult> RECOVER_NODE =
      createMethod("legate.Cluster/ForceNodeRecovery");
  private static final Logger logger = LoggerFactory.getLogger(ForcedRecoveryService.class);
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(20);

  private final NodeContext context;

  public ForcedRecoveryService(NodeContext context) {
    this.context = context;
  }

  public void register(RpcServer server) {
    server.register(RECOVER_SITE, (_, lost) -> recoverSite(lost));
    server.register(RECOVER_NODE, (_, lost) -> recoverNode(lost));
  }

  @Override
  public Optional<MemberStatus> findStatus(int shardId) throws IOException {
    if (!context.consensus().getDirectory(shardId).exists()) {
      return Optional.empty();
    }
    return Optional.of(
        context
            .consensus()
            .tryFetchStatus(context.nodeName(), shardId)
            .orElseThrow(() -> new IOException("shard %d is not open yet".formatted(shardId))));
  }

  @Override
  public void skipLostMembers(int shardId, Set<String> lostNodes) throws IOException {
    context.consensus().skipLostMembers(shardId, lostNodes);
  }

  private ForcedRecoveryResult recoverSite(LostNodes lost) {
    ForcedRecovery.requireOtherNodes(
        context.settings(), context.topology().get(), Set.copyOf(lost.getNamesList()));
    for (String node : lost.getNamesList()) {
      if (isReachable(node)) {
        throw new RefusedException(
            Refusal.Code.INVALID, "node %s is running, so it is not lost".formatted(node));
      }
    }
    // Another node that is down keeps its shards waiting, until it starts or is named too.
    List<String> survivors =
        context.topology().get().getNodesList().stream()
            .map(TopologyNode::getName)
            .filter(node -> !lost.getNamesList().contains(node) && isReachable(node))
            .toList();
    Map<Integer, Boolean> survives = new TreeMap<>();
    for (ForcedRecoveryResult result : Parallel.mapAll(survivors, node -> callNode(node, lost))) {
      result
          .getMajoritySurvivesMap()
          .forEach((shardId, value) -> survives.merge(shardId, value, Boolean::logicalOr));
    }
    return ForcedRecoveryResult.newBuilder().putAllMajoritySurvives(survives).build();
  }

  private boolean isReachable(String node) {
    return context.consensus().health().isConnected(node)
        || context.consensus().health().findRelay(node).isPresent();
  }

  private ForcedRecoveryResult callNode(String node, LostNodes lost) {
    try {
      return context
          .getChannel(node, NodeContext.CONTROL_CHANNEL)
          .call(RECOVER_NODE, lost, NODE_TIMEOUT);
    } catch (RpcException | RefusedException e) {
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE,
          "node %s has not confirmed the loss, though others may have; repeat the command: %s"
              .formatted(node, e.getMessage()));
    }
  }

  private ForcedRecoveryResult recoverNode(LostNodes lost) {
    logger.warn("An operator has declared these nodes lost: {}", lost.getNamesList());
    ForcedRecoveryResult.Builder result = ForcedRecoveryResult.newBuilder();
    try {
      ForcedRecovery.skipLostNodes(
              context.settings(), context.topology().get(), this, Set.copyOf(lost.getNamesList()))
          .forEach((shardId, outcome) ->
              result.putMajoritySurvives(shardId, outcome == Outcome.MAJORITY_SURVIVES));
    } catch (IOException e) {
      throw new RefusedException(Refusal.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
    return result.build();
  }

  private static RpcMethod<LostNodes, ForcedRecoveryResult> createMethod(String name) {
    return RpcMethod.unary(
        name, LostNodes.getDefaultInstance(), ForcedRecoveryResult.getDefaultInstance());
  }
}
