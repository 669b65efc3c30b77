package dev.legate.cluster.topology;

import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyOrBuilder;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/**
 * Predicts the free space of nodes under a plan, from one measurement. A node's capacity is its
 * free space plus its shards, so other files on the disk count as a smaller disk.
 */
final class DiskSpace {
  /** For a site that has not been measured. */
  static final DiskSpace UNLIMITED = new DiskSpace(Topology.getDefaultInstance(), Map.of(), _ -> 0);

  /** Shards leave a node that has less than this fraction of its capacity free. */
  static final double MIN_FREE_FRACTION = 0.1;

  /** Optional moves leave this fraction free, so that growth does not soon reverse them. */
  static final double PREFERRED_FREE_FRACTION = 0.2;

  private final Topology measured;
  private final Map<String, Long> freeBytes;
  private final IntToLongFunction shardBytes;

  /**
   * Records a measurement.
   *
   * @param measured the topology at the time of the measurement
   * @param freeBytes by node; negative for a node that has used part of its reserve
   * @param shardBytes the size of one copy, by shard ID
   */
  DiskSpace(Topology measured, Map<String, Long> freeBytes, IntToLongFunction shardBytes) {
    this.measured = measured;
    this.freeBytes = Map.copyOf(freeBytes);
    this.shardBytes = shardBytes;
  }

  long getShardBytes(int shardId) {
    return shardBytes.applyAsLong(shardId);
  }

  /** Returns the fraction of the site's capacity that its shards use. */
  double computeUtilization() {
    double usedBytes = freeBytes.keySet().stream().mapToLong(this::sumMeasuredBytes).sum();
    return usedBytes / Math.max(1, freeBytes.keySet().stream().mapToLong(this::getCapacity).sum());
  }

  /** Returns whether {@code node} is short of space even after the moves of {@code plan}. */
  boolean remainsFull(TopologyOrBuilder plan, String node) {
    long plannedBytes =
        sumBytes(plan, shard -> Placements.listDesiredMembers(shard).contains(node));
    return !keepsFree(node, plannedBytes - sumMeasuredBytes(node), MIN_FREE_FRACTION);
  }

  /**
   * Returns whether {@code node} keeps {@code freeFraction} of its capacity if it receives {@code
   * addedBytes} and the shards of {@code plan} before it deletes any other.
   */
  boolean hasSpace(TopologyOrBuilder plan, String node, long addedBytes, double freeFraction) {
    long incomingBytes =
        sumBytes(
            plan,
            shard ->
                shard.getId() < measured.getShardsCount()
                    && !measured.getShards(shard.getId()).getMembersList().contains(node)
                    && Placements.listHolders(shard).contains(node));
    return keepsFree(node, incomingBytes + addedBytes, freeFraction);
  }

  private boolean keepsFree(String node, long addedBytes, double freeFraction) {
    Long free = freeBytes.get(node);
    return free == null || free - addedBytes >= freeFraction * getCapacity(node);
  }

  private long getCapacity(String node) {
    return Math.max(0, freeBytes.getOrDefault(node, 0L) + sumMeasuredBytes(node));
  }

  private long sumMeasuredBytes(String node) {
    return sumBytes(measured, shard -> Placements.listHolders(shard).contains(node));
  }

  private long sumBytes(TopologyOrBuilder topology, Predicate<ShardPlacement> condition) {
    return topology.getShardsList().stream()
        .filter(condition)
        .mapToLong(shard -> getShardBytes(shard.getId()))
        .sum();
  }
}
