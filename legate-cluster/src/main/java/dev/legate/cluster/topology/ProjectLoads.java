package dev.legate.cluster.topology;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The bytes and the recent requests of each project and shard. */
final class ProjectLoads {
  /** The requests of a site that has had fewer than this are mostly chance, and count less. */
  static final double MIN_REQUEST_COUNT = 10_000;

  /** Stands for a project's rows, and makes empty projects count. */
  private static final long BASE_BYTES = 1 << 20;

  /** The totals of {@code projectCount} projects. */
  record Usage(long storedBytes, int projectCount, double requestCount) {
    static final Usage NONE = new Usage(0, 0, 0);

    Usage add(Usage other) {
      return new Usage(
          storedBytes + other.storedBytes,
          projectCount + other.projectCount,
          requestCount + other.requestCount);
    }

    long getWeightedBytes() {
      return storedBytes + BASE_BYTES * projectCount;
    }
  }

  private final Table<Integer, Long, Usage> projects = TreeBasedTable.create();
  private final Map<Integer, Usage> shards;
  private final Usage total;

  /**
   * Computes the totals.
   *
   * @param sizes in bytes, by shard ID and project ID
   * @param requestCounts by project ID
   */
  ProjectLoads(Map<Integer, Map<Long, Long>> sizes, Map<Long, Double> requestCounts) {
    sizes.forEach((shardId, projectSizes) ->
        projectSizes.forEach((id, size) ->
            projects.put(shardId, id, new Usage(size, 1, requestCounts.getOrDefault(id, 0.0)))));
    shards = Maps.toMap(projects.rowKeySet(), shardId -> sumUsages(projects.row(shardId).values()));
    total = sumUsages(shards.values());
  }

  Usage getTotal() {
    return total;
  }

  Usage getShard(int shardId) {
    return shards.getOrDefault(shardId, Usage.NONE);
  }

  Map<Long, Usage> getProjects(int shardId) {
    return projects.row(shardId);
  }

  /** Returns the share of the site's bytes plus the share of its requests. */
  double computeLoad(Usage usage) {
    return (double) usage.getWeightedBytes() / Math.max(1, total.getWeightedBytes())
        + usage.requestCount() / Math.max(MIN_REQUEST_COUNT, total.requestCount());
  }

  List<Integer> listShardsByDescendingLoad() {
    return shards.keySet().stream()
        .sorted(Comparator.comparingDouble(id -> -computeLoad(getShard(id))))
        .toList();
  }

  private static Usage sumUsages(Collection<Usage> usages) {
    return usages.stream().reduce(Usage.NONE, Usage::add);
  }
}
