package dev.legate.cluster.topology;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.LoadReport;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Collects the sizes and the traffic of all projects from the nodes, for the placement planner. */
public final class LoadCollector {
  private static final Duration INTERVAL = Duration.ofMinutes(1);

  /** Long, so that shards do not move with the time of day. */
  private static final Duration TRAFFIC_HALF_LIFE = Duration.ofDays(1);

  /** What must be unchanged for a measurement to describe a topology. */
  private record Layout(long placementEpoch, int nodeCount, List<Integer> shardIds) {
    static Layout of(Topology topology) {
      return new Layout(
          topology.getPlacementEpoch(),
          topology.getNodesCount(),
          Placements.listProjectShards(topology));
    }
  }

  private record Measurement(Layout layout, ProjectLoads loads, Deadline expiry) {}

  private final Function<String, Optional<LoadReport>> fetchReport;
  private final Map<Long, Double> requestCounts = new HashMap<>();
  private long lastPollNanos = System.nanoTime();
  private volatile Optional<Measurement> latest = Optional.empty();

  public LoadCollector(Function<String, Optional<LoadReport>> fetchReport) {
    this.fetchReport = fetchReport;
  }

  /** Polls the nodes, unless the latest measurement is recent and describes {@code topology}. */
  public void refreshLoads(Topology topology) {
    if (topology.hasMove()
        || findMeasurement(topology).filter(found -> !found.expiry().isExpired()).isPresent()) {
      return;
    }
    Set<String> nodes =
        topology.getNodesList().stream().map(TopologyNode::getName).collect(Collectors.toSet());
    List<LoadReport> reports =
        Parallel.computeAll(nodes, fetchReport).values().stream()
            .flatMap(Optional::stream)
            .toList();
    long nowNanos = System.nanoTime();
    double decay = Math.pow(0.5, (double) (nowNanos - lastPollNanos) / TRAFFIC_HALF_LIFE.toNanos());
    lastPollNanos = nowNanos;
    requestCounts.replaceAll((_, count) -> count * decay);
    Table<Integer, Long, Long> sizes = HashBasedTable.create();
    Set<Integer> reportedShardIds = new HashSet<>();
    for (LoadReport report : reports) {
      report
          .getRequestCountsMap()
          .forEach((id, count) -> requestCounts.merge(id, (double) count, Double::sum));
      report
          .getShardsMap()
          .forEach((shardId, shard) -> sizes.row(shardId).putAll(shard.getSizesMap()));
      reportedShardIds.addAll(report.getShardsMap().keySet());
    }
    Layout layout = Layout.of(topology);
    if (reportedShardIds.containsAll(layout.shardIds())) {
      latest =
          Optional.of(
              new Measurement(
                  layout, new ProjectLoads(sizes, requestCounts), Deadline.after(INTERVAL)));
    }
  }

  Optional<ProjectLoads> findLoads(Topology topology) {
    return findMeasurement(topology).map(Measurement::loads);
  }

  private Optional<Measurement> findMeasurement(Topology topology) {
    return latest.filter(measurement -> measurement.layout().equals(Layout.of(topology)));
  }
}
