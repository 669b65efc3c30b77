package dev.legate.cluster.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.backup.Backup;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.DiskIdentity;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.topology.PlacementPlanner;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.cluster.witness.DiskIdentities;
import dev.legate.cluster.witness.DiskStatus;
import dev.legate.core.ProjectView;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Fills an empty node from a backup. The state depends only on the backup and the list of nodes, so
 * the nodes of a site restore independently and agree.
 */
public final class BackupRestorer {
  private BackupRestorer() {}

  /**
   * Restores the shards that belong on this node in a site made of the nodes in {@code settings}.
   *
   * @param catalogCheck can refuse the backup before the large shards are read
   * @return the IDs of the restored shards
   */
  public static List<Integer> restore(
      Backup backup, NodeSettings settings, NodeStore store, Consumer<ProjectView> catalogCheck)
      throws IOException {
    checkArgument(
        backup.manifest().getSite().equals(settings.site()),
        "The backup is not of site %s",
        settings.site());
    OfflineNode node = new OfflineNode(settings, store);
    importShard(backup, store, SiteCluster.METADATA_SHARD_ID);
    catalogCheck.accept(node.readCatalog());
    Topology previous = node.readTopology();
    DiskIdentity identity = DiskIdentities.read(node.readCatalog());
    Topology topology = planTopology(backup, previous, settings);
    List<ShardPlacement> held =
        topology.getShardsList().stream()
            .filter(shard ->
                !shard.getCreating() && shard.getMembersList().contains(settings.self().name()))
            .toList();
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setProposer("restore")
            .setSession(backup.manifest().getBackupId())
            .addCommands(SiteTopology.createUpdate(previous, topology))
            .addCommands(
                DiskIdentities.createUpdate(
                    identity,
                    identity.toBuilder()
                        .setOutdatedReason(DiskStatus.RESTORED.reason())
                        .clearAdmittedOrdinalAtRestore()))
            .build();
    node.beginLineage(
        SiteCluster.METADATA_SHARD_ID,
        topology.getShards(SiteCluster.METADATA_SHARD_ID).getMembersList(),
        batch.toByteString());
    List<Integer> shardIds = held.stream().map(ShardPlacement::getId).toList();
    Parallel.forEach(
        shardIds.stream().filter(id -> id != SiteCluster.METADATA_SHARD_ID).toList(),
        new Semaphore(Runtime.getRuntime().availableProcessors()),
        shardId -> {
          importShard(backup, store, shardId);
          node.beginLineage(
              shardId, topology.getShards(shardId).getMembersList(), ByteString.EMPTY);
        });
    for (ShardPlacement shard : held) {
      node.getDirectory(shard.getId())
          .createRestored(backup.manifest().getBackupId(), node.getAppliedPosition(shard.getId()));
    }
    return shardIds;
  }

  private static void importShard(Backup backup, NodeStore store, int shardId) throws IOException {
    try (InputStream snapshot = backup.openSnapshot(shardId)) {
      store.openShard(shardId).importSnapshot(snapshot);
    }
  }

  private static Topology planTopology(Backup backup, Topology previous, NodeSettings settings) {
    List<NodeAddress> nodes =
        Stream.concat(settings.seeds().stream(), Stream.of(settings.self())).distinct().toList();
    // A salvaged catalog can predate a shard.
    int lastShardId =
        backup.manifest().getShardsMap().keySet().stream()
            .reduce(previous.getShardsCount() - 1, Math::max);
    Topology.Builder topology =
        PlacementPlanner.planSite(settings.site(), nodes, lastShardId).toBuilder()
            .setRestoredAtMillis(previous.getRestoredAtMillis())
            .setRestoreTimePending(true)
            .setPlacementsUnverified(
                previous.getPlacementsUnverified() || backup.manifest().getSalvaged())
            .setPlacementEpoch(previous.getPlacementEpoch())
            .setShardsPerThreeNodes(previous.getShardsPerThreeNodes());
    // Their certificates stay revoked, unless the operator has listed them again.
    previous.getRemovedNodesList().stream()
        .filter(name -> nodes.stream().noneMatch(node -> node.name().equals(name)))
        .forEach(topology::addRemovedNodes);
    topology
        .getShardsBuilderList()
        .forEach(shard -> shard.setCreating(!backup.hasShard(shard.getId())));
    return topology.build();
  }
}
