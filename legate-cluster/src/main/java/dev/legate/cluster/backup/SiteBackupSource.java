package dev.legate.cluster.backup;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.ProjectRouter;
import dev.legate.cluster.shard.Shard;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.topology.ProjectMoves;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.Protection;
import dev.legate.storage.FileStore;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Serves a backup from any node, by reading from the nodes that hold each shard. */
public final class SiteBackupSource implements BackupSource {
  private final NodeContext context;
  private final ShardRegistry shards;
  private final ProjectRouter router;
  private final ProjectMoves moves;
  private final ProjectView catalog;

  public SiteBackupSource(
      NodeContext context,
      ShardRegistry shards,
      ProjectRouter router,
      ProjectMoves moves,
      ProjectView catalog) {
    this.catalog = catalog;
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
    Map<Integer, Integer> hashes = hashSettings();
    return new Plan(
        context.settings().site(),
        context.store().getFormatVersion(),
        topology.getPlacementEpoch(),
        topology.getShardsList().stream()
            .filter(shard -> !shard.getCreating())
            .map(shard ->
                new ShardNodes(
                    shard.getId(), shard.getMembersList(), hashes.getOrDefault(shard.getId(), 0)))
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

  /**
   * Omits the projects whose first record protects their default branch, so that creating one does
   * not prolong a backup. A restored primary writes that record if it is missing, and applies each
   * lifecycle.
   */
  private Map<Integer, Integer> hashSettings() {
    Map<Integer, Integer> hashesByShard = new HashMap<>();
    new CatalogView(catalog)
        .streamProjectsById(0)
        .filter(project ->
            project.getUpdatedAtMillis() != project.getCreatedAtMillis()
                && !project.getDefaultBranch().equals(Protection.DEFAULT_RULE.getPattern()))
        .forEach(project ->
            hashesByShard.merge(
                router.getShardOf(project.getId()).id(),
                Objects.hash(project.getId(), project.getDefaultBranch()),
                (hash, next) -> 31 * hash + next));
    return hashesByShard;
  }

  private Shard getShard(int shardId) {
    if (shardId < 0 || shardId >= context.topology().get().getShardsCount()) {
      throw new RefusedException(Code.NOT_FOUND, "shard %d does not exist".formatted(shardId));
    }
    return shards.get(shardId);
  }
}
