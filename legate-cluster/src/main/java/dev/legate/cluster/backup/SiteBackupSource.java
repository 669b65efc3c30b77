package dev.legate.cluster.backup;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.ProjectRouter;
import dev.legate.cluster.shard.Shard;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.topology.ProjectMoves;
import dev.legate.core.FormatVersion;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.FileStore;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.InputStream;

/** Serves a backup from any node, by reading from the nodes that hold each shard. */
public final class SiteBackupSource implements BackupSource {
  private final NodeContext context;
  private final ShardRegistry shards;
  private final ProjectRouter router;
  private final ProjectMoves moves;

  public SiteBackupSource(
      NodeContext context, ShardRegistry shards, ProjectRouter router, ProjectMoves moves) {
    this.moves = moves;
    this.router = router;
    this.context = context;
    this.shards = shards;
  }

  @Override
  public Plan planBackup() {
    moves.holdMoves();
    shards.get(SiteCluster.METADATA_SHARD_ID).sync();
    context.topology().reload();
    Topology topology = router.queryAllShards(context.topology()::get);
    return new Plan(
        context.settings().site(),
        FormatVersion.CURRENT,
        topology.getPlacementEpoch(),
        topology.getShardsList().stream()
            .filter(shard -> !shard.getCreating())
            .map(shard -> new ShardNodes(shard.getId(), shard.getMembersList()))
            .toList());
  }

  @Override
  public InputStream openState(int shardId, String node, KnownChunks known) {
    return getShard(shardId).downloadState(node, known.hashes());
  }

  @Override
  public InputStream openFile(int shardId, String node, SnapshotFrame.File file) {
    return getShard(shardId).downloadFile(node, file.getProjectId(), FileStore.toStoredFile(file));
  }

  private Shard getShard(int shardId) {
    if (shardId < 0 || shardId >= context.topology().get().getShardsCount()) {
      throw new RefusedException(Code.NOT_FOUND, "shard %d does not exist".formatted(shardId));
    }
    return shards.get(shardId);
  }
}
