package dev.legate.cluster.topology;

import com.google.common.collect.Table;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Decides which nodes keep read copies, from the shards' rates of fetches. It does no I/O. */
final class ReadCopyPlanner {
  /** CI comes in bursts, and a new copy costs a snapshot, so a shard's rate is forgotten slowly. */
  private static final Duration HALF_LIFE = Duration.ofMinutes(30);

  private final int fetchesPerCopy;
  private final Map<Integer, Double> peakRatesByShard = new HashMap<>();
  private final Map<String, Double> ratesByNode = new HashMap<>();
  private final Map<Integer, Double> ratesByShard = new HashMap<>();

  ReadCopyPlanner(int fetchesPerCopy) {
    this.fetchesPerCopy = fetchesPerCopy;
  }

  /** Records the fetches that each node has served of each shard during {@code interval}. */
  void recordFetches(Table<String, Integer, Long> counts, Duration interval) {
    double seconds = interval.toNanos() / 1e9;
    ratesByNode.clear();
    ratesByShard.clear();
    counts
        .rowMap()
        .forEach((node, countsByShard) ->
            countsByShard.forEach((shardId, count) -> {
              ratesByNode.merge(node, count / seconds, Double::sum);
              ratesByShard.merge(shardId, count / seconds, Double::sum);
            }));
    double decay = Math.pow(0.5, seconds / HALF_LIFE.toSeconds());
    peakRatesByShard.replaceAll((_, rate) -> rate * decay);
  }

  /** Returns {@code current} with the readers that it should have. */
  Topology planReaders(Topology current, Predicate<String> isHealthy, DiskSpace disks) {
    List<String> usableNodes =
        current.getNodesList().stream()
            .filter(node -> !node.getLeaving() && !node.getLowOnSpace())
            .map(TopologyNode::getName)
            .toList();
    // What the new copies of this plan will store, which no measurement includes yet.
    Map<String, Long> addedBytes = new HashMap<>();
    Topology.Builder planned = current.toBuilder();
    for (int shardId : Placements.listProjectShards(current)) {
      ShardPlacement shard = current.getShards(shardId);
      List<String> readers = new ArrayList<>(Placements.listReaders(shard));
      readers.retainAll(usableNodes);
      int memberCount = Placements.listDesiredMembers(shard).size();
      double rate = ratesByShard.getOrDefault(shardId, 0.0);
      // A new leader knows no past rate, and assumes the one that explains the present copies.
      double assumedRate =
          readers.isEmpty() ? 0 : (double) fetchesPerCopy * (memberCount + readers.size());
      double peakRate = Math.max(rate, peakRatesByShard.getOrDefault(shardId, assumedRate));
      peakRatesByShard.put(shardId, peakRate);

      // The factor keeps a rate near a threshold from adding and removing one copy in turn.
      readers.sort(Comparator.comparing(node -> !isHealthy.test(node)));
      while (!readers.isEmpty() && memberCount + readers.size() > countCopies(2 * peakRate)) {
        readers.removeLast();
      }
      long missingCount =
          countCopies(rate) - memberCount - readers.stream().filter(isHealthy).count();
      long shardBytes = disks.getShardBytes(shardId);
      List<String> added =
          usableNodes.stream()
              .filter(
                  node -> !Placements.listHolders(shard).contains(node) && !readers.contains(node))
              .filter(isHealthy)
              .filter(node ->
                  disks.hasSpace(
                      current,
                      node,
                      shardBytes + addedBytes.getOrDefault(node, 0L),
                      DiskSpace.PREFERRED_FREE_FRACTION))
              .sorted(Comparator.comparingDouble(node -> ratesByNode.getOrDefault(node, 0.0)))
              .limit(Math.max(0, missingCount))
              .toList();
      for (String node : added) {
        addedBytes.merge(node, shardBytes, Long::sum);
        ratesByNode.merge(node, (double) fetchesPerCopy, Double::sum);
      }
      readers.addAll(added);
      planned.getShardsBuilder(shardId).clearReaders().addAllReaders(new TreeSet<>(readers));
    }
    return planned.build();
  }

  private int countCopies(double rate) {
    return (int) Math.ceil(rate / fetchesPerCopy);
  }
}
