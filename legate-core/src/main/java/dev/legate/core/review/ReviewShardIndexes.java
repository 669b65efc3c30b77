package dev.legate.core.review;

import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;

/** A project's entries in the shard's indexes of reviews. */
public final class ReviewShardIndexes {
  private ReviewShardIndexes() {}

  /** Enters a project's reviews in the shard's indexes, or removes them from those. */
  public static void setIndexed(MutableTables project, boolean indexed) {
    ReviewFeed.announceIfReviewed(project);
    boolean hasAutoMerge =
        project
            .findFirst(ReviewTables.LOCAL_AUTO_MERGES, Key.EMPTY, ScanOrder.ASCENDING)
            .isPresent();
    project
        .withProject(ShardView.SHARD_TABLES_ID)
        .putOrDelete(
            ReviewTables.AUTO_MERGE_PROJECTS,
            Key.of(project.projectId()),
            project.projectId(),
            indexed && hasAutoMerge);
  }
}
