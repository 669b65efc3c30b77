package dev.legate.cluster.topology;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.FetchCounts;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the fetches of each shard on the metadata shard's leader, and places read copies. */
public final class ReadCopyController {
  public static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final Logger logger = LoggerFactory.getLogger(ReadCopyController.class);

  private final SiteCluster cluster;
  private final SiteTopology topology;
  private final LoadCollector loads;
  private final Function<String, Optional<FetchCounts>> countReader;
  private final int fetchesPerCopy;
  private final Stopwatch sinceLastPoll = Stopwatch.createStarted();
  private Map<String, FetchCounts> previousCounts = Map.of();
  private ReadCopyPlanner planner;

  public ReadCopyController(
      SiteCluster cluster,
      SiteTopology topology,
      LoadCollector loads,
      Function<String, Optional<FetchCounts>> countReader,
      int fetchesPerCopy) {
    this.cluster = cluster;
    this.topology = topology;
    this.loads = loads;
    this.countReader = countReader;
    this.fetchesPerCopy = fetchesPerCopy;
    planner = new ReadCopyPlanner(fetchesPerCopy);
  }

  public void placeCopies() {
    Topology current = topology.get();
    if (!cluster.isLeader(SiteCluster.METADATA_SHARD_ID)
        || (current.getNodesCount() <= PlacementPlanner.COPY_COUNT
            && current.getShardsList().stream().allMatch(shard -> shard.getReadersCount() == 0))) {
      previousCounts = Map.of();
      planner = new ReadCopyPlanner(fetchesPerCopy);
      return;
    }
    pollNodes(current);
    // Without a measurement, the sizes of the shards and the free space are unknown.
    if (loads.findLoads(current).isEmpty()) {
      return;
    }
    Topology planned = planner.planReaders(current, cluster::isHealthy, loads.getDiskSpace());
    if (!planned.equals(current)
        && !cluster.submit(SiteTopology.createUpdate(current, planned)).hasRefusal()) {
      planned.getShardsList().stream()
          .filter(shard -> !current.getShardsList().contains(shard))
          .forEach(shard ->
              logger.info("Shard {} has read copies on {}", shard.getId(), shard.getReadersList()));
    }
  }

  private void pollNodes(Topology current) {
    Set<String> nodes =
        current.getNodesList().stream()
            .map(TopologyNode::getName)
            .filter(node -> node.equals(cluster.nodeName()) || cluster.isConnected(node))
            .collect(Collectors.toSet());
    Duration interval = sinceLastPoll.elapsed();
    sinceLastPoll.reset().start();
    Map<String, FetchCounts> counts = new HashMap<>();
    Parallel.computeAll(nodes, countReader)
        .forEach((node, answer) -> answer.ifPresent(found -> counts.put(node, found)));
    Table<String, Integer, Long> increases = HashBasedTable.create();
    counts.forEach((node, now) -> {
      FetchCounts before = previousCounts.getOrDefault(node, now);
      // A restart resets a node's counts.
      now.getCountsMap()
          .forEach((shardId, count) ->
              increases.put(
                  node, shardId, Math.max(0, count - before.getCountsOrDefault(shardId, 0))));
    });
    previousCounts = counts;
    planner.recordFetches(increases, interval);
  }
}
