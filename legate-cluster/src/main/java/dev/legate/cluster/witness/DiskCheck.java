package dev.legate.cluster.witness;

import com.google.common.collect.Sets;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.DiskReport;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.witness.DiskStatus.State;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides, without I/O, whether the shards of a starting node have every entry that was committed.
 *
 * <p>Raft repairs a shard from any one member that has its log. Elections extend a rolled-back log
 * too, so only log ends from before this node voted are evidence, and only against positions that
 * the witness had by then.
 *
 * @param reports of the nodes that answered after the witness was read, by node name
 * @param recoveryFloors the end of the newest log that this node's member of each shard found among
 *     the members before it first voted with this disk unconfirmed; read after {@code reports}
 */
record DiskCheck(
    String self,
    Topology topology,
    Map<String, DiskReport> reports,
    ShardPositions recoveryFloors) {
  private static final List<State> SEVERITY_ORDER =
      List.of(State.CURRENT, State.CHECKING, State.UNCONFIRMED, State.OUTDATED);

  /**
   * Returns whether Raft survives old disks on all members that are not known to be current. A
   * silent member can have been rolled back together with this node.
   */
  boolean isConfirmedByOtherNodes() {
    return topology.getShardsCount() > 0
        && topology.getShardsList().stream()
            .filter(this::isOwnShard)
            .allMatch(shard -> {
              List<String> members = shard.getMembersList();
              long confirmedCount = countConfirmed(members);
              return confirmedCount >= Math.max(1, members.size() - confirmedCount);
            });
  }

  DiskStatus compare(Map<String, ShardPositions> witnessedByNode) {
    return topology.getShardsList().stream()
        .map(shard ->
            countConfirmed(Placements.listHolders(shard)) > 0
                ? compareRunningShard(shard, witnessedByNode)
                : compareRestartedShard(shard, witnessedByNode))
        .max(Comparator.comparingInt(status -> SEVERITY_ORDER.indexOf(status.state())))
        .orElse(DiskStatus.CHECKING);
  }

  /**
   * A holder that kept running may have been paused or cut off. Other nodes can have written the
   * witness since this node started, so each starting holder checks its own positions.
   */
  private DiskStatus compareRunningShard(
      ShardPlacement shard, Map<String, ShardPositions> witnessedByNode) {
    int id = shard.getId();
    ShardPositions own = witnessedByNode.getOrDefault(self, ShardPositions.getDefaultInstance());
    if (!Placements.listHolders(shard).contains(self) || isReachedAtStart(id, own)) {
      return DiskStatus.CURRENT;
    }
    if (recoveryFloors.containsShards(id)) {
      return Positions.reaches(recoveryFloors, id, own.getShardsOrThrow(id))
          ? DiskStatus.CURRENT
          : createRollbackStatus(id, own);
    }
    return 2 * countConfirmed(shard.getMembersList()) > shard.getMembersCount()
        ? DiskStatus.CURRENT
        : new DiskStatus(
            State.CHECKING,
            "%s has lost entries of shard %d, and has yet to find them on the other members"
                .formatted(self, id));
  }

  private DiskStatus compareRestartedShard(
      ShardPlacement shard, Map<String, ShardPositions> witnessedByNode) {
    Set<String> holders = Placements.listHolders(shard);
    // A running node that only follows the shard also witnesses the entries after this start.
    ShardPositions witnessed =
        witnessedByNode.entrySet().stream()
            .filter(entry ->
                holders.contains(entry.getKey())
                    || Placements.findNode(topology, entry.getKey()).isEmpty())
            .map(Map.Entry::getValue)
            .reduce(ShardPositions.getDefaultInstance(), Positions::merge);
    if (isReachedAtStart(shard.getId(), witnessed)) {
      return DiskStatus.CURRENT;
    }
    Set<String> silentNodes = Sets.difference(holders, reports.keySet());
    if (silentNodes.isEmpty()) {
      return createRollbackStatus(shard.getId(), witnessed);
    }
    return isOwnShard(shard)
        ? new DiskStatus(
            State.UNCONFIRMED,
            "its running nodes lack entries that only %s can have"
                .formatted(String.join(", ", silentNodes)))
        : DiskStatus.CURRENT;
  }

  private static DiskStatus createRollbackStatus(int shardId, ShardPositions witnessed) {
    return new DiskStatus(
        State.OUTDATED,
        "its disks were rolled back or emptied, and lack entry %d of shard %d"
            .formatted(witnessed.getShardsOrThrow(shardId).getIndex(), shardId));
  }

  /** Every node answers from its copy of the metadata shard. */
  private boolean isOwnShard(ShardPlacement shard) {
    return !shard.getCreating()
        && (shard.getId() == SiteCluster.METADATA_SHARD_ID
            || Placements.listHolders(shard).contains(self));
  }

  private long countConfirmed(Collection<String> nodes) {
    return nodes.stream()
        .filter(node -> reports.getOrDefault(node, DiskReport.getDefaultInstance()).getConfirmed())
        .count();
  }

  private boolean isReachedAtStart(int shardId, ShardPositions witnessed) {
    return !witnessed.containsShards(shardId)
        || reports.values().stream()
            .anyMatch(report ->
                Positions.reaches(
                    report.getStartPositions(), shardId, witnessed.getShardsOrThrow(shardId)));
  }
}
