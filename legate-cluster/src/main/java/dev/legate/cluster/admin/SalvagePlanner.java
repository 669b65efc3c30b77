package dev.legate.cluster.admin;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.cluster.proto.SalvagedNode;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Selects the copy of each shard for a {@link Salvage}, without I/O or clocks. */
final class SalvagePlanner {
  private static final Comparator<SalvagedNode.Copy> LOG_ORDER =
      Comparator.comparingLong(SalvagedNode.Copy::getTerm)
          .thenComparingLong(SalvagedNode.Copy::getIndex);

  private SalvagePlanner() {}

  /** Refuses unless the survivors belong to one history and have a copy of every shard. */
  static BackupManifest.Builder selectCopies(String site, List<SalvagedNode> survivors) {
    Set<Integer> shardIds = new TreeSet<>();
    for (SalvagedNode survivor : survivors) {
      if (!survivor.getSite().equals(site)) {
        throw createRefusal(
            "%s belongs to site %s, not to %s"
                .formatted(survivor.getNode(), survivor.getSite(), site));
      }
      shardIds.addAll(survivor.getCopiesMap().keySet());
    }
    Topology topology =
        findNewest(survivors, SiteCluster.METADATA_SHARD_ID)
            .orElseThrow(() -> createRefusal("No survivor has the catalog. Restore a backup"))
            .getTopology();
    BackupManifest.Builder manifest = BackupManifest.newBuilder().setSite(site);
    for (int shardId : shardIds) {
      SalvagedNode newest = findNewest(survivors, shardId).orElseThrow();
      manifest.putShards(shardId, newest.getCopiesOrThrow(shardId).getContent());
    }
    List<Integer> lostIds =
        topology.getShardsList().stream()
            .filter(shard -> !shard.getCreating() && !hasUsableCopy(manifest, shard))
            .map(ShardPlacement::getId)
            .toList();
    if (!lostIds.isEmpty()) {
      throw createRefusal(
          "No survivor is a member of shards %s. Add such a node to --survivors, or restore a backup"
              .formatted(lostIds));
    }
    return manifest;
  }

  /** A copy that the shard has left can be arbitrarily old. Every node follows the catalog. */
  private static boolean hasUsableCopy(BackupManifest.Builder manifest, ShardPlacement shard) {
    return manifest.containsShards(shard.getId())
        && (shard.getId() == SiteCluster.METADATA_SHARD_ID
            || Placements.listHolders(shard)
                .contains(manifest.getShardsOrThrow(shard.getId()).getNode()));
  }

  private static Optional<SalvagedNode> findNewest(List<SalvagedNode> survivors, int shardId) {
    List<SalvagedNode> holders =
        survivors.stream().filter(survivor -> survivor.containsCopies(shardId)).toList();
    Map<Long, String> nodeByLineage = new TreeMap<>();
    holders.forEach(holder ->
        nodeByLineage.put(holder.getCopiesOrThrow(shardId).getLineage(), holder.getNode()));
    nodeByLineage.remove(0L);
    if (nodeByLineage.size() > 1) {
      throw createRefusal(
          "A restore has separated the copies of shard %d on %s. Omit the nodes from before that restore from --survivors"
              .formatted(shardId, String.join(" and ", new TreeSet<>(nodeByLineage.values()))));
    }
    return holders.stream()
        .max(Comparator.comparing(holder -> holder.getCopiesOrThrow(shardId), LOG_ORDER));
  }

  private static RefusedException createRefusal(String message) {
    return new RefusedException(Refusal.Code.INVALID, message);
  }
}
