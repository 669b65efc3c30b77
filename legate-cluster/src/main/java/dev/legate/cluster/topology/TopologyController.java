package dev.legate.cluster.topology;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.raft.ConsensusNode;
import dev.legate.cluster.raft.GroupClient;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.raft.Quorums;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the topology on the leader of the metadata shard. Every update is a compare-and-set, so
 * a deposed leader can do no harm.
 */
public final class TopologyController {
  private static final Logger logger = LoggerFactory.getLogger(TopologyController.class);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  private final SiteCluster cluster;
  private final SiteTopology topology;
  private final LoadCollector loadCollector;
  private final ConsensusNode consensus;
  private final IntFunction<GroupClient> clients;
  private final Optional<Topology> foundingTopology;

  /** By shard ID: the commit index when a move's membership was first seen complete. */
  private final Map<Integer, Long> requiredIndexes = new HashMap<>();

  /** The input rarely changes between rounds, and a plan compares every copy with every node. */
  private final LoadingCache<PlacementPlanner.Input, Topology> plans =
      CacheBuilder.newBuilder()
          .maximumSize(2)
          .build(CacheLoader.from(PlacementPlanner::planNextSteps));

  public TopologyController(
      SiteCluster cluster,
      SiteTopology topology,
      LoadCollector loadCollector,
      ConsensusNode consensus,
      IntFunction<GroupClient> clients,
      Optional<Topology> foundingTopology) {
    this.cluster = cluster;
    this.topology = topology;
    this.loadCollector = loadCollector;
    this.consensus = consensus;
    this.clients = clients;
    this.foundingTopology = foundingTopology;
  }

  /** Records the steps that have finished, or else starts the next ones. */
  public void advance() {
    if (!cluster.isLeader(SiteCluster.METADATA_SHARD_ID)) {
      requiredIndexes.clear();
      return;
    }
    Topology current = topology.get();
    Topology updated =
        current.getShardsCount() == 0 ? foundingTopology.orElse(current) : recordProgress(current);
    // Nodes are probed only when there is something to plan.
    if (updated.equals(current) && !planNextSteps(current, _ -> true).equals(current)) {
      updated = planNextSteps(current, this::isReachable);
    }
    updated = assignRestoreTime(assignLineages(updated));
    if (!updated.equals(current)
        && !cluster.submit(SiteTopology.createUpdate(current, updated)).hasRefusal()) {
      updated.getShardsList().stream()
          .filter(shard -> !current.getShardsList().contains(shard))
          .forEach(TopologyController::logPlacement);
    }
  }

  private Topology planNextSteps(Topology current, Predicate<String> isReachable) {
    List<String> nodes = Lists.transform(current.getNodesList(), TopologyNode::getName);
    return plans.getUnchecked(
        new PlacementPlanner.Input(
            current,
            loadCollector.findLoads(current),
            loadCollector.getDiskSpace(),
            loadCollector.getNodeSpeeds(),
            nodes.stream().filter(isReachable.negate()).toList(),
            nodes.stream().filter(consensus::isLost).toList(),
            current.getShardsList().stream()
                .filter(this::hasQuorumWithoutLostMajority)
                .map(ShardPlacement::getId)
                .toList()));
  }

  /** A forced recovery removes the lost nodes from Raft's membership, but not from the topology. */
  private boolean hasQuorumWithoutLostMajority(ShardPlacement shard) {
    Predicate<String> isSurvivor = node -> !consensus.isLost(node);
    return !Quorums.isMajority(shard.getMembersList(), isSurvivor)
        && Placements.listHolders(shard).stream()
            .filter(consensus.health()::isConnected)
            .flatMap(node -> consensus.tryFetchStatus(node, shard.getId()).stream())
            .anyMatch(status -> status.getLeading() && Quorums.isQuorum(status, isSurvivor));
  }

  /** An abandoned history of the site may have created a shard with the same ID. */
  private static Topology assignLineages(Topology current) {
    Topology.Builder updated = current.toBuilder();
    for (ShardPlacement.Builder shard : updated.getShardsBuilderList()) {
      if (shard.getCreating() && shard.getFoundingLineage() == 0) {
        shard.setFoundingLineage(GroupDirectory.generateLineage());
      }
    }
    return updated.build();
  }

  private Topology assignRestoreTime(Topology current) {
    if (!current.getRestoreTimePending()) {
      return current;
    }
    return current.toBuilder()
        .clearRestoreTimePending()
        .setRestoredAtMillis(
            Math.max(current.getRestoredAtMillis() + 1, System.currentTimeMillis()))
        .build();
  }

  private Topology recordProgress(Topology current) {
    requiredIndexes.keySet().removeIf(id -> current.getShards(id).getTargetMembersCount() == 0);
    Topology.Builder updated = current.toBuilder();
    for (ShardPlacement.Builder shard : updated.getShardsBuilderList()) {
      List<String> desired = List.copyOf(Placements.listDesiredMembers(shard));
      if ((shard.getCreating() || shard.getTargetMembersCount() > 0)
          && hasMembers(shard, desired)) {
        shard
            .setCreating(false)
            .clearTargetMembers()
            .clearFormerTargets()
            .clearMembers()
            .addAllMembers(desired);
      }
    }
    return updated.build();
  }

  private boolean hasMembers(ShardPlacement.Builder shard, List<String> members) {
    return clients
        .apply(shard.getId())
        .confirmLeader(Deadline.after(CONFIRMATION_TIMEOUT))
        .filter(leader -> !shard.getCreating() || leader.getLineage() == shard.getFoundingLineage())
        .filter(Quorums::hasSettledMembership)
        .filter(leader -> Set.copyOf(leader.getMembersList()).equals(Set.copyOf(members)))
        .filter(leader -> shard.getCreating() || hasMajorityApplied(shard.getId(), leader))
        .isPresent();
  }

  /** A member fetches files only as it applies, and the end of a move deletes the old copies. */
  private boolean hasMajorityApplied(int shardId, MemberStatus leader) {
    long requiredIndex = requiredIndexes.computeIfAbsent(shardId, _ -> leader.getCommitIndex());
    return Quorums.isQuorum(
        leader,
        node ->
            (consensus.health().isConnected(node) || consensus.health().findRelay(node).isPresent())
                && consensus
                    .tryFetchStatus(node, shardId)
                    .filter(status -> status.getAppliedIndex() >= requiredIndex)
                    .isPresent());
  }

  private boolean isReachable(String node) {
    return consensus.tryFetchStatus(node, SiteCluster.METADATA_SHARD_ID).isPresent();
  }

  private static void logPlacement(ShardPlacement shard) {
    if (shard.getTargetMembersCount() > 0) {
      logger.info(
          "Shard {} is moving from {} to {}",
          shard.getId(),
          shard.getMembersList(),
          shard.getTargetMembersList());
    } else if (!shard.getCreating()) {
      logger.info(
          "Shard {} is on {}, and prefers the leader {}",
          shard.getId(),
          shard.getMembersList(),
          shard.getPreferredLeader());
    }
  }
}
