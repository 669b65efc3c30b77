package dev.legate.cluster.shard;

import com.google.common.primitives.Bytes;
import com.google.protobuf.BoolValue;
import dev.legate.cluster.DataDirectory;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.ErasureRequest;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ObjectEraser;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.RawIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the bytes of purged objects from the packs, Raft logs and databases of a site. Every node
 * takes part, because a project or its shard may have moved.
 */
public final class PurgedObjectEraser {
  /** Starts the erasure on the callee, and returns whether it is complete. */
  private static final RpcMethod<ErasureRequest, BoolValue> ERASE =
      RpcMethod.unary(
          "legate.Cluster/Erase",
          ErasureRequest.getDefaultInstance(),
          BoolValue.getDefaultInstance());

  private static final Logger logger = LoggerFactory.getLogger(PurgedObjectEraser.class);

  private final NodeContext context;
  private final ShardRegistry shards;
  private final ObjectEraser eraser;
  private final Set<ErasureRequest> pendingRequests = ConcurrentHashMap.newKeySet();
  private final Map<ErasureRequest, BooleanSupplier> databaseErasures = new HashMap<>();

  public PurgedObjectEraser(NodeContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
    eraser = context.store().getEraser();
  }

  public void register(RpcServer server) {
    server.register(
        ERASE,
        (_, request) -> {
          boolean complete = eraser.isComplete(request.toByteString());
          if (!complete) {
            pendingRequests.add(request);
          }
          return BoolValue.of(complete);
        });
  }

  /** See {@link SiteCluster#eraseObject}. */
  public boolean eraseOnAllNodes(long projectId, ObjectId id, long purgedPosition) {
    ErasureRequest.Builder request =
        ErasureRequest.newBuilder()
            .setProjectId(projectId)
            .setObjectId(RawIds.encode(id))
            .setPurgedPosition(purgedPosition);
    // Until the first pass has ended everywhere, a snapshot can copy the bytes to a finished node.
    return callAllNodes(request.build()) && callAllNodes(request.setCompactsDatabase(true).build());
  }

  /** Continues this node's erasures. Calls must not overlap. */
  public void advanceErasures() throws IOException {
    for (ErasureRequest request : List.copyOf(pendingRequests)) {
      if (eraser.isComplete(request.toByteString()) || advanceErasure(request)) {
        eraser.markComplete(request.toByteString());
        pendingRequests.remove(request);
        databaseErasures.remove(request);
      }
    }
  }

  private boolean callAllNodes(ErasureRequest request) {
    return !Parallel.mapAll(context.topology().listNodes(), node -> callNode(node.name(), request))
        .contains(false);
  }

  private boolean callNode(String node, ErasureRequest request) {
    try {
      return (node.equals(context.nodeName()) || context.consensus().health().isConnected(node))
          && context
              .getChannel(node, NodeContext.CONTROL_CHANNEL)
              .call(ERASE, request, TransferService.SILENCE_TIMEOUT)
              .getValue();
    } catch (RpcException | RefusedException _) {
      return false;
    }
  }

  private boolean advanceErasure(ErasureRequest request) throws IOException {
    if (!databaseErasures.containsKey(request) && !eraseCopies(request)) {
      return false;
    }
    return !request.getCompactsDatabase()
        || databaseErasures
            .computeIfAbsent(request, _ -> eraser.startDatabaseErasure())
            .getAsBoolean();
  }

  private boolean eraseCopies(ErasureRequest request) throws IOException {
    List<Shard> dataShards =
        shards.list().stream()
            .filter(shard -> shard.id() != SiteCluster.METADATA_SHARD_ID)
            .toList();
    // A copy that lags may have yet to receive the object.
    dataShards.stream().filter(shard -> shard.findLocalCopy().isPresent()).forEach(Shard::sync);
    if (!eraser.eraseCopies(request.getProjectId(), RawIds.decode(request.getObjectId()))) {
      return false;
    }
    boolean erased = deleteCorruptDirectories();
    for (Shard shard : dataShards) {
      erased &= eraseLogEntries(shard, request.getObjectId().toByteArray());
    }
    return erased;
  }

  /**
   * A corrupt database cannot be searched, so it is deleted with its logs and packs. Returns false
   * until the node has copied its shards again.
   */
  private boolean deleteCorruptDirectories() throws IOException {
    for (Path directory : DataDirectory.listCorruptDirectories(context.settings())) {
      if (!hasRejoinedShards()) {
        return false;
      }
      logger.warn("Deleting {}, which can contain a purged object", directory);
      Disk.deleteRecursively(directory);
      DurableFiles.syncDirectory(context.settings().dataDirectory());
    }
    return true;
  }

  private boolean hasRejoinedShards() {
    return context.topology().get().getShardsList().stream()
        .filter(placement -> placement.getMembersList().contains(context.nodeName()))
        .map(placement -> shards.get(placement.getId()))
        .allMatch(shard -> shard.isServing() && shard.hasJoinedGroup());
  }

  /**
   * Returns whether no segment had {@code rawId}, which every entry with the object's bytes has.
   */
  private boolean eraseLogEntries(Shard shard, byte[] rawId) throws IOException {
    GroupDirectory directory = context.consensus().getDirectory(shard.id());
    try {
      for (Path file : directory.listDiscardedFiles()) {
        if (containsBytes(file, rawId)) {
          Files.delete(file);
        }
      }
      for (Path file : directory.listLogFiles()) {
        if (containsBytes(file, rawId)) {
          eraseAppliedEntries(shard);
          return false;
        }
      }
      return true;
    } catch (NoSuchFileException _) {
      // A segment was renamed after it was listed.
      return false;
    }
  }

  private static boolean containsBytes(Path file, byte[] pattern) throws IOException {
    return Bytes.indexOf(Files.readAllBytes(file), pattern) >= 0;
  }

  /** Keeps what any holder has yet to apply, because it would need a snapshot otherwise. */
  private void eraseAppliedEntries(Shard shard) throws IOException {
    ShardCopy copy = shard.findCopy().orElse(null);
    ConsensusGroup group = copy == null ? null : copy.findGroup().orElse(null);
    if (copy == null || group == null) {
      return;
    }
    long index = Math.min(copy.store().flush().index(), copy.holds().getLogIndex() - 1);
    for (String node : Placements.listHolders(context.topology().getPlacement(shard.id()))) {
      index =
          Math.min(
              index,
              context
                  .consensus()
                  .tryFetchStatus(node, shard.id())
                  .map(MemberStatus::getAppliedIndex)
                  .orElse(LogPosition.NONE.index()));
    }
    group.eraseLog(index);
  }
}
