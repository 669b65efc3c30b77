package dev.legate.cluster.topology;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The load of each project: its share of the site's bytes plus its share of the site's requests.
 */
final class ProjectLoads {
  /** Stands for a project's rows, and makes empty projects count. */
  private static final long BASE_BYTES = 1 << 20;

  /** The requests of a site that has had fewer than this count proportionally less. */
  private static final double MIN_REQUEST_COUNT = 10_000;

  private final Table<Integer, Long, Double> loads = TreeBasedTable.create();
  private final Map<Integer, Double> shardLoads;

  /**
   * Computes the loads.
   *
   * @param sizes in bytes, by shard ID and project ID
   * @param requestCounts by project ID
   */
  ProjectLoads(Table<Integer, Long, Long> sizes, Map<Long, Double> requestCounts) {
    double totalBytes = sum(sizes.values()) + (double) BASE_BYTES * sizes.size();
    double totalRequests = Math.max(MIN_REQUEST_COUNT, sum(requestCounts.values()));
    for (Table.Cell<Integer, Long, Long> size : sizes.cellSet()) {
      loads.put(
          size.getRowKey(),
          size.getColumnKey(),
          (requireNonNull(size.getValue()) + BASE_BYTES) / totalBytes
              + requestCounts.getOrDefault(size.getColumnKey(), 0.0) / totalRequests);
    }
    shardLoads = Maps.toMap(loads.rowKeySet(), shardId -> sum(loads.row(shardId).values()));
  }

  int countProjects() {
    return loads.size();
  }

  double getTotalLoad() {
    return sum(shardLoads.values());
  }

  double getShardLoad(int shardId) {
    return shardLoads.getOrDefault(shardId, 0.0);
  }

  Map<Long, Double> getProjectLoads(int shardId) {
    return loads.row(shardId);
  }

  List<Integer> listShardsByDescendingLoad() {
    return loads.rowKeySet().stream()
        .sorted(Comparator.comparingDouble(this::getShardLoad).reversed())
        .toList();
  }

  private static double sum(Collection<? extends Number> values) {
    return values.stream().mapToDouble(Number::doubleValue).sum();
  }
}
