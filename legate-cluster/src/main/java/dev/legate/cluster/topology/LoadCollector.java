package dev.legate.cluster.topology;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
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

/** Collects project sizes, request counts and free disk space from the nodes, for the planner. */
public final class LoadCollector {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(5);

  /** A measurement reads every project, so the pause after it is this multiple of its duration. */
  private static final int PAUSE_FACTOR = 100;

  /** What must be unchanged for a measurement to describe a topology. */
  private record Layout(long placementEpoch, int nodeCount, List<Integer> shardIds) {
    static Layout of(Topology topology) {
      return new Layout(
          topology.getPlacementEpoch(),
          topology.getNodesCount(),
          Placements.listProjectShards(topology));
    }
  }

  private record Measurement(
      Layout layout,
      Optional<ProjectLoads> loads,
      DiskSpace disks,
      Map<String, Double> nodeSpeeds,
      Deadline expiry) {}

  private record Counters(
      Topology topology, ProjectLoads loads, Map<String, Long> busyNanos, long nanoTime) {}

  private final Function<String, Optional<LoadReport>> fetchReport;

  // The last known values stand in for nodes and shards that do not answer.
  private final Map<String, Long> freeBytes = new HashMap<>();
  private final Map<String, Map<Long, Long>> requestCountsByNode = new HashMap<>();
  private final Map<Integer, Map<Long, Long>> sizesByShard = new HashMap<>();

  private final Map<String, Long> busyNanos = new HashMap<>();
  private NodeSpeeds speeds = new NodeSpeeds();
  private Optional<Counters> previousCounters = Optional.empty();
  private volatile Measurement latest = createEmptyMeasurement();

  public LoadCollector(Function<String, Optional<LoadReport>> fetchReport) {
    this.fetchReport = fetchReport;
  }

  /** Polls the nodes, unless the latest measurement is recent and describes {@code topology}. */
  public void refreshLoads(Topology topology) {
    if (!latest.expiry().isExpired() && describes(latest, topology)) {
      return;
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    Layout layout = Layout.of(topology);
    boolean isComplete = pollNodes(topology).containsAll(layout.shardIds());
    Map<Long, Double> requestCounts = new HashMap<>();
    for (Map<Long, Long> counts : requestCountsByNode.values()) {
      counts.forEach((id, count) -> requestCounts.merge(id, (double) count, Double::sum));
    }
    ProjectLoads loads = new ProjectLoads(sizesByShard, requestCounts);
    Counters counters = new Counters(topology, loads, Map.copyOf(busyNanos), System.nanoTime());
    previousCounters.ifPresent(previous -> sampleSpeeds(previous, counters));
    previousCounters = Optional.of(counters);
    Duration pause = Comparators.min(MAX_INTERVAL, stopwatch.elapsed().multipliedBy(PAUSE_FACTOR));
    latest =
        new Measurement(
            layout,
            Optional.of(loads).filter(_ -> isComplete),
            new DiskSpace(topology, freeBytes, id -> loads.getShard(id).storedBytes()),
            speeds.computeSpeeds(),
            Deadline.after(
                isComplete ? Comparators.max(MIN_INTERVAL, pause) : pause.dividedBy(10)));
  }

  /** Discards the measurement of a former leader, which would be outdated in its next term. */
  public void clearLoads() {
    latest = createEmptyMeasurement();
    previousCounters = Optional.empty();
    speeds = new NodeSpeeds();
    List.of(freeBytes, requestCountsByNode, sizesByShard).forEach(Map::clear);
  }

  /** Returns empty if a shard has not reported, or a move of projects has ended since. */
  Optional<ProjectLoads> findLoads(Topology topology) {
    Measurement measurement = latest;
    return measurement.loads().filter(_ -> describes(measurement, topology));
  }

  DiskSpace getDiskSpace() {
    return latest.disks();
  }

  Map<String, Double> getNodeSpeeds() {
    return latest.nodeSpeeds();
  }

  private void sampleSpeeds(Counters before, Counters after) {
    // A move costs CPU time that no request explains.
    if (!before.topology().equals(after.topology()) || Placements.hasMoves(after.topology())) {
      return;
    }
    Map<String, NodeSpeeds.Sample> samples = new HashMap<>();
    after
        .busyNanos()
        .forEach((node, nanos) -> {
          double requestCount = countRequests(after, node) - countRequests(before, node);
          Duration busyTime =
              Duration.ofNanos(nanos - before.busyNanos().getOrDefault(node, nanos));
          samples.put(node, new NodeSpeeds.Sample(requestCount, busyTime));
        });
    // Counters fall when they decay or a node restarts.
    if (!samples.isEmpty()
        && samples.size() == after.topology().getNodesCount()
        && samples.values().stream()
            .allMatch(sample -> sample.requestCount() >= 0 && sample.busyTime().isPositive())) {
      speeds.addInterval(Duration.ofNanos(after.nanoTime() - before.nanoTime()), samples);
    }
  }

  private static double countRequests(Counters counters, String node) {
    return counters.topology().getShardsList().stream()
        .mapToDouble(shard ->
            counters.loads().getShard(shard.getId()).requestCount()
                * Imbalance.Roles.of(shard).getRequestShare(node))
        .sum();
  }

  /** Returns the IDs of the shards that were reported. */
  private Set<Integer> pollNodes(Topology topology) {
    Set<String> nodes =
        topology.getNodesList().stream().map(TopologyNode::getName).collect(Collectors.toSet());
    busyNanos.clear();
    freeBytes.keySet().retainAll(nodes);
    requestCountsByNode.keySet().retainAll(nodes);
    Set<Integer> shardIds = new HashSet<>();
    Parallel.computeAll(nodes, fetchReport)
        .forEach((node, answer) ->
            answer.ifPresent(report -> {
              busyNanos.put(node, report.getBusyNanos());
              freeBytes.put(node, report.getFreeBytes());
              requestCountsByNode.put(node, report.getRequestCountsMap());
              sizesByShard.putAll(
                  Maps.transformValues(report.getShardsMap(), LoadReport.Shard::getSizesMap));
              shardIds.addAll(report.getShardsMap().keySet());
            }));
    return shardIds;
  }

  /** A move in progress changes only its own two shards, which the planner leaves alone. */
  private static boolean describes(Measurement measurement, Topology topology) {
    return topology.hasMove() || measurement.layout().equals(Layout.of(topology));
  }

  private static Measurement createEmptyMeasurement() {
    return new Measurement(
        Layout.of(Topology.getDefaultInstance()),
        Optional.empty(),
        DiskSpace.UNLIMITED,
        Map.of(),
        Deadline.after(Duration.ZERO));
  }
}
