package dev.legate.cluster.witness;

import com.google.common.collect.Sets;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.DiskReport;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.witness.DiskStatus.State;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides, without I/O, whether the shards of a starting node have every entry that was committed.
 *
 * <p>Raft repairs a shard from any one member that has its log. So a shard is current if one holder
 * has kept running, or started with the position that the witness has.
 *
 * @param reports of the nodes that answered after the witness was read, by node name
 */
record DiskCheck(String self, Topology topology, Map<String, DiskReport> reports) {
  /** Returns whether running nodes make the witness unnecessary. */
  boolean isConfirmedByOtherNodes() {
    return topology.getShardsCount() > 0
        && listOwnShards().stream().allMatch(this::hasConfirmedHolder);
  }

  DiskStatus compare(ShardPositions witnessed) {
    if (topology.getShardsCount() == 0) {
      return DiskStatus.CHECKING;
    }
    Set<String> awaitedNodes = new TreeSet<>();
    for (ShardPlacement shard : topology.getShardsList()) {
      if (hasConfirmedHolder(shard) || hasWitnessedPosition(shard.getId(), witnessed)) {
        continue;
      }
      Set<String> silentNodes = Sets.difference(Placements.listHolders(shard), reports.keySet());
      if (silentNodes.isEmpty()) {
        return new DiskStatus(
            State.OUTDATED,
            "its disks were rolled back or emptied, and lack entry %d of shard %d"
                .formatted(witnessed.getShardsOrThrow(shard.getId()).getIndex(), shard.getId()));
      }
      if (listOwnShards().contains(shard)) {
        awaitedNodes.addAll(silentNodes);
      }
    }
    return awaitedNodes.isEmpty()
        ? DiskStatus.CURRENT
        : new DiskStatus(
            State.UNCONFIRMED,
            "its running nodes lack entries that only %s can have"
                .formatted(String.join(", ", awaitedNodes)));
  }

  private List<ShardPlacement> listOwnShards() {
    return topology.getShardsList().stream()
        .filter(shard -> !shard.getCreating() && holds(self, shard))
        .toList();
  }

  private boolean hasConfirmedHolder(ShardPlacement shard) {
    return reports.entrySet().stream()
        .anyMatch(report -> report.getValue().getConfirmed() && holds(report.getKey(), shard));
  }

  private boolean hasWitnessedPosition(int shardId, ShardPositions witnessed) {
    return !witnessed.containsShards(shardId)
        || reports.values().stream()
            .anyMatch(report ->
                Positions.reaches(
                    report.getStartPositions(), shardId, witnessed.getShardsOrThrow(shardId)));
  }

  private static boolean holds(String node, ShardPlacement shard) {
    return shard.getId() == SiteCluster.METADATA_SHARD_ID
        || Placements.listHolders(shard).contains(node);
  }
}
