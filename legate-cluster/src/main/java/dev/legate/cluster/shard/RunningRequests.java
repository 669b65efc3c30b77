package dev.legate.cluster.shard;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.topology.ProjectDirectory;
import dev.legate.core.RefusedException;
import dev.legate.storage.ShardStore;
import java.time.Duration;

/** The projects that this node's requests use, so that a shard leaves only after those end. */
public final class RunningRequests {
  private static final RpcMethod<Int32Value, BoolValue> IS_SHARD_IN_USE =
      RpcMethod.unary(
          "legate.Cluster/IsShardInUse",
          Int32Value.getDefaultInstance(),
          BoolValue.getDefaultInstance());
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final ProjectDirectory directory;
  private final Multiset<Long> projectIds = ConcurrentHashMultiset.create();

  public RunningRequests(NodeContext context, ProjectDirectory directory) {
    this.context = context;
    this.directory = directory;
  }

  public void register(RpcServer server) {
    server.register(IS_SHARD_IN_USE, (_, shardId) -> BoolValue.of(isInUse(shardId.getValue())));
  }

  /** Counts the calling thread's request until it ends. */
  public void addCurrentRequest(long projectId) {
    projectIds.add(projectId);
    context.store().getCurrentTask().runOnClose(() -> projectIds.remove(projectId));
  }

  /** Returns false if {@code node} does not answer. */
  boolean isInUseAt(String node, int shardId) {
    try {
      return context
          .getChannel(node, NodeContext.CONTROL_CHANNEL)
          .call(IS_SHARD_IN_USE, Int32Value.of(shardId), TIMEOUT)
          .getValue();
    } catch (RpcException | RefusedException _) {
      return false;
    }
  }

  /**
   * Includes the requests for projects that have left the shard, which can read their old files.
   */
  boolean usesFilesOf(int shardId) {
    ShardStore store = context.store().openShard(shardId);
    return projectIds.elementSet().stream()
        .anyMatch(id -> isAssignedTo(id, shardId) || store.objects(id).measureDiskBytes() > 0);
  }

  private boolean isInUse(int shardId) {
    // A node that has yet to learn of the change still admits new requests.
    return Placements.listDesiredMembers(context.topology().getPlacement(shardId))
            .contains(context.nodeName())
        || projectIds.elementSet().stream().anyMatch(id -> isAssignedTo(id, shardId));
  }

  private boolean isAssignedTo(long projectId, int shardId) {
    return directory.getAssignment(projectId).shardId() == shardId;
  }
}
