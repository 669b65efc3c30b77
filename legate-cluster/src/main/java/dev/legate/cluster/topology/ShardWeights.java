package dev.legate.cluster.topology;

import com.google.common.collect.Iterables;
import com.google.common.math.DoubleMath;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import java.math.RoundingMode;

/**
 * A shard's weight is its load relative to the largest shard's, rounded to a power of two. It is
 * coarse, so that shards of similar size count as equal and new projects rarely cause a move.
 */
final class ShardWeights {
  private static final int MAX_WEIGHT = 16;

  /**
   * Added to every load, in average projects, so that the first projects of a site do not make its
   * shards unequal.
   */
  private static final int BASE_PROJECT_COUNT = 4;

  /** A weight stays until it is wrong by this factor. */
  private static final double TOLERANCE = 1.7;

  private ShardWeights() {}

  static int getWeight(ShardPlacementOrBuilder shard) {
    if (shard.getId() == SiteCluster.METADATA_SHARD_ID) {
      return 0;
    }
    return shard.hasWeight() ? shard.getWeight() : MAX_WEIGHT;
  }

  /** Returns {@code topology} with weights that match {@code loads}. */
  static Topology updateWeights(Topology topology, ProjectLoads loads) {
    if (loads.countProjects() == 0) {
      return topology;
    }
    double baseLoad = BASE_PROJECT_COUNT * loads.getTotalLoad() / loads.countProjects();
    double maxLoad = loads.getShardLoad(loads.listShardsByDescendingLoad().getFirst());
    Topology.Builder updated = topology.toBuilder();
    for (ShardPlacement.Builder shard : Iterables.skip(updated.getShardsBuilderList(), 1)) {
      double share = (loads.getShardLoad(shard.getId()) + baseLoad) / (maxLoad + baseLoad);
      double weight = Math.max(1, MAX_WEIGHT * share);
      if (weight > getWeight(shard) * TOLERANCE || weight < getWeight(shard) / TOLERANCE) {
        shard.setWeight(1 << DoubleMath.log2(weight, RoundingMode.HALF_UP));
      }
    }
    return updated.build();
  }
}
