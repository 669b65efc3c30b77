package dev.legate.cluster.topology;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.catalog.CatalogView;
import java.time.Duration;
import java.util.stream.LongStream;

/**
 * While projects are created in bulk, assigns shards to the next IDs before they are used. Each
 * project would otherwise cost log entries of its own, which every node of the site applies.
 */
public final class ShardPreassigner {
  public static final Duration INTERVAL = Duration.ofMillis(500);

  private static final int MIN_IDS_PER_INTERVAL = 8;
  private static final int LOOKAHEAD_INTERVAL_COUNT = 8;
  private static final int MAX_LOOKAHEAD_IDS = 4096;

  private final SiteCluster cluster;
  private final ProjectDirectory directory;
  private long previousId = Long.MAX_VALUE;

  public ShardPreassigner(SiteCluster cluster, ProjectDirectory directory) {
    this.cluster = cluster;
    this.directory = directory;
  }

  public void assignNextIds() {
    if (!cluster.isLeader(SiteCluster.METADATA_SHARD_ID)) {
      previousId = Long.MAX_VALUE;
      return;
    }
    long lastId = new CatalogView(cluster.catalog()).getLastProjectId();
    long usedCount = lastId - previousId;
    previousId = lastId;
    if (usedCount >= MIN_IDS_PER_INTERVAL) {
      long count = Math.min(MAX_LOOKAHEAD_IDS, usedCount * LOOKAHEAD_INTERVAL_COUNT);
      directory.assignAll(LongStream.rangeClosed(lastId + 1, lastId + count));
    }
  }
}
