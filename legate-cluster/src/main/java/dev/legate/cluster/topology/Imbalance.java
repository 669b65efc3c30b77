package dev.legate.cluster.topology;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Scores how unevenly a plan spreads requests and bytes over the nodes. The planner takes only
 * steps that lower the score by more than they cost, so constant loads move nothing twice.
 */
final class Imbalance {
  /** The leader also parses the pushes and runs the streams: this many times a follower's work. */
  private static final double LEADER_WEIGHT = 3;

  /** Added to every shard, so that the first projects of a site do not make its shards unequal. */
  private static final long BASE_BYTES = 64 << 20;

  /** Neither requests nor bytes count less than this. */
  private static final double MIN_IMPORTANCE = 0.05;

  /** Bytes count as much as requests once the site's disks have this utilization. */
  private static final double HIGH_DISK_UTILIZATION = 0.25;

  private static final double LEADER_TRANSFER_COST = 0.03;
  private static final double MIN_MOVE_COST = 0.01;

  /** A large shard moves if its two nodes differ by its size plus a tenth of an average node. */
  private static final double BYTE_SHARE_COST = 0.2;

  private static final double LARGE_SHARD_BYTES = 1 << 30;

  /** With the requests of this many average nodes, a shard would overload its leader. */
  private static final double SHARED_PUSHES_LOAD = 1.5;

  private static final double SHARED_PUSHES_HYSTERESIS = 0.25;

  /** The nodes of one shard. */
  record Roles(List<String> members, String leader, boolean sharesPushes) {
    static Roles of(ShardPlacementOrBuilder shard) {
      return new Roles(
          List.copyOf(Placements.listDesiredMembers(shard)),
          shard.getPreferredLeader(),
          shard.getSharesPushes());
    }

    double getRequestShare(String node) {
      double leaderWeight = sharesPushes ? 1 : LEADER_WEIGHT;
      double weight = node.equals(leader) ? leaderWeight : 1;
      return members.contains(node) ? weight / (leaderWeight + members.size() - 1) : 0;
    }

    private double getByteShare(String node) {
      return members.contains(node) ? 1.0 / members.size() : 0;
    }
  }

  /** In multiples of the average node's load. */
  private record Load(double requests, double bytes) {}

  private final ProjectLoads projectLoads;
  private final List<Load> shardLoads = new ArrayList<>(List.of(new Load(0, 0)));
  private final Map<String, Load> nodeLoads = new HashMap<>();
  private final Map<String, Double> speeds = new HashMap<>();
  private final double requestImportance;
  private final double byteImportance;

  /** Starts with no shard on any node. */
  Imbalance(PlacementPlan plan, ProjectLoads loads) {
    List<ShardPlacement> shards = plan.topology().getShardsList();
    int nodeCount = plan.destinations().size();
    double diskUtilization = plan.disks().computeUtilization();
    plan.topology()
        .getNodesList()
        .forEach(node -> speeds.put(node.getName(), Placements.getSpeed(node)));
    projectLoads = loads;
    double requestCount = loads.getTotal().requestCount();
    double confidence = requestCount / (requestCount + ProjectLoads.MIN_REQUEST_COUNT);
    requestImportance = Math.max(MIN_IMPORTANCE, confidence);
    byteImportance =
        Math.clamp(
            Math.max(1 - confidence, diskUtilization / HIGH_DISK_UTILIZATION), MIN_IMPORTANCE, 1);
    long totalBytes = loads.getTotal().getWeightedBytes() + BASE_BYTES * (shards.size() - 1);
    for (ShardPlacement shard : Iterables.skip(shards, 1)) {
      ProjectLoads.Usage usage = loads.getShard(shard.getId());
      double byteShare = (double) (usage.getWeightedBytes() + BASE_BYTES) / totalBytes;
      // Until there are enough requests, they are expected to follow the bytes.
      double requestShare =
          confidence * usage.requestCount() / Math.max(1, requestCount)
              + (1 - confidence) * byteShare;
      shardLoads.add(new Load(requestShare * nodeCount, byteShare * nodeCount));
    }
  }

  /** Returns by how much a change of the shard's nodes lowers the score, less its cost. */
  double computeNetGain(int shardId, Roles before, Roles after) {
    double gain = 0;
    for (String node : listAffectedNodes(before, after)) {
      gain +=
          computeScore(node, getNodeLoad(node))
              - computeScore(node, predictLoad(node, shardId, before, after));
    }
    if (before.members().equals(after.members())) {
      return gain - requestImportance * LEADER_TRANSFER_COST;
    }
    double size = Math.min(1, projectLoads.getShard(shardId).storedBytes() / LARGE_SHARD_BYTES);
    double byteShare = shardLoads.get(shardId).bytes() / after.members().size();
    return gain - MIN_MOVE_COST - BYTE_SHARE_COST * byteShare * size;
  }

  boolean shouldSharePushes(ShardPlacementOrBuilder shard) {
    return shardLoads.get(shard.getId()).requests()
        > SHARED_PUSHES_LOAD - (shard.getSharesPushes() ? SHARED_PUSHES_HYSTERESIS : 0);
  }

  void addShard(ShardPlacementOrBuilder shard) {
    recordChange(shard.getId(), new Roles(List.of(), "", false), Roles.of(shard));
  }

  void recordChange(int shardId, Roles before, Roles after) {
    listAffectedNodes(before, after)
        .forEach(node -> nodeLoads.put(node, predictLoad(node, shardId, before, after)));
  }

  /** The busiest node limits the site's throughput, so requests count with a higher power. */
  private double computeScore(String node, Load load) {
    double speed = speeds.getOrDefault(node, 1.0);
    return requestImportance * speed * Math.pow(load.requests() / speed, 3) / 3
        + byteImportance * Math.pow(load.bytes(), 2);
  }

  private Load predictLoad(String node, int shardId, Roles before, Roles after) {
    Load current = getNodeLoad(node);
    Load shard = shardLoads.get(shardId);
    return new Load(
        current.requests()
            + shard.requests() * (after.getRequestShare(node) - before.getRequestShare(node)),
        current.bytes() + shard.bytes() * (after.getByteShare(node) - before.getByteShare(node)));
  }

  private Load getNodeLoad(String node) {
    return nodeLoads.getOrDefault(node, new Load(0, 0));
  }

  private static Set<String> listAffectedNodes(Roles before, Roles after) {
    return ImmutableSet.copyOf(Iterables.concat(before.members(), after.members()));
  }
}
