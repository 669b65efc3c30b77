package dev.legate.cluster.topology;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.math.DoubleMath;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPlacementOrBuilder;
import dev.legate.cluster.proto.Topology;
import java.math.RoundingMode;

/**
 * A shard's weight is its project count relative to the largest shard's, rounded to a power of two.
 * It is coarse, so that shards of similar size count as equal and new projects rarely cause a move.
 */
final class ShardWeights {
  private static final int MAX_WEIGHT = 16;

  /** Added to every count, so that the first projects of a site do not make its shards unequal. */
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

  /** Returns {@code topology} with weights that match {@code projectCounts}, by shard ID. */
  static Topology updateWeights(Topology topology, Multiset<Integer> projectCounts) {
    int maxCount =
        projectCounts.elementSet().stream().mapToInt(projectCounts::count).max().orElse(0);
    Topology.Builder updated = topology.toBuilder();
    for (ShardPlacement.Builder shard : Iterables.skip(updated.getShardsBuilderList(), 1)) {
      double share =
          (double) (projectCounts.count(shard.getId()) + BASE_PROJECT_COUNT)
              / (maxCount + BASE_PROJECT_COUNT);
      double weight = Math.max(1, MAX_WEIGHT * share);
      if (weight > getWeight(shard) * TOLERANCE || weight < getWeight(shard) / TOLERANCE) {
        shard.setWeight(1 << DoubleMath.log2(weight, RoundingMode.HALF_UP));
      }
    }
    return updated.build();
  }
}
