package dev.legate.cluster.topology;

import com.google.common.collect.Maps;
import dev.legate.cluster.proto.ProjectMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Chooses the projects that should leave an overloaded shard for a new one. */
final class ShardSplitter {
  /** A site with enough shards splits only one with this multiple of the average load. */
  private static final int OVERLOAD_FACTOR = 2;

  /** Busy projects can raise the number of shards to this multiple of the usual one. */
  private static final int MAX_SHARD_FACTOR = 2;

  /** With fewer projects in the average shard, unequal loads are chance. */
  private static final int MIN_PROJECTS_PER_SHARD = 8;

  private ShardSplitter() {}

  /**
   * Returns a move without a target, if a site that should have {@code usualCount} shards needs
   * one.
   */
  static Optional<ProjectMove.Builder> planSplit(
      ProjectLoads loads, int shardCount, int usualCount, IntPredicate canSplit) {
    boolean growing = shardCount < usualCount;
    if (!growing
        && (shardCount >= MAX_SHARD_FACTOR * usualCount
            || loads.getTotal().projectCount() < MIN_PROJECTS_PER_SHARD * usualCount)) {
      return Optional.empty();
    }
    double averageLoad = loads.computeLoad(loads.getTotal()) / usualCount;
    for (int shardId : loads.listShardsByDescendingLoad()) {
      double shardLoad = loads.computeLoad(loads.getShard(shardId));
      if (shardLoad <= averageLoad * (growing ? 1 : OVERLOAD_FACTOR)) {
        break;
      }
      if (!canSplit.test(shardId)) {
        continue;
      }
      List<Map.Entry<Long, Double>> leaving =
          selectProjects(
              Maps.transformValues(loads.getProjects(shardId), loads::computeLoad),
              Math.min(averageLoad, shardLoad / 2));
      if (leaving.size() >= MIN_PROJECTS_PER_SHARD
          || leaving.stream().mapToDouble(Map.Entry::getValue).sum() >= averageLoad / 4) {
        return Optional.of(
            ProjectMove.newBuilder()
                .setSource(shardId)
                .addAllProjectIds(leaving.stream().map(Map.Entry::getKey).toList()));
      }
    }
    return Optional.empty();
  }

  /** The largest project stays, so a busy project loses its neighbors and is not disturbed. */
  private static List<Map.Entry<Long, Double>> selectProjects(
      Map<Long, Double> loadsByProjectId, double maxLoad) {
    List<Map.Entry<Long, Double>> selected = new ArrayList<>();
    double remainingLoad = maxLoad;
    for (Map.Entry<Long, Double> project :
        loadsByProjectId.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .skip(1)
            .toList()) {
      if (project.getValue() <= remainingLoad) {
        selected.add(project);
        remainingLoad -= project.getValue();
      }
    }
    return selected;
  }
}
