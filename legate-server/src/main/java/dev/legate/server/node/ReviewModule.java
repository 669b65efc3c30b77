package dev.legate.server.node;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.diff.DiffService;
import dev.legate.server.merge.AutoMergeWorker;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.merge.MergeExecutor;
import dev.legate.server.merge.MergeService;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.ReviewUsers;
import io.micrometer.core.instrument.MeterRegistry;

/** Wires reviews, merges and review search. */
public final class ReviewModule implements AutoCloseable {
  private final ReviewServices reviews;
  private final MergeChecker mergeChecker;
  private final MergeService merges;
  private final AutoMergeWorker autoMergeWorker;

  public ReviewModule(
      SiteCluster cluster,
      Federation federation,
      CatalogModule catalog,
      DiffService diffs,
      MeterRegistry meters) {
    ReviewStore store = new ReviewStore(cluster, federation);
    ReviewUsers users = new ReviewUsers(catalog.catalog(), catalog.authorizer());
    reviews = ReviewServices.create(store, federation, users, diffs);
    mergeChecker = new MergeChecker(federation, users, reviews.ranges(), diffs);
    MergeExecutor executor =
        new MergeExecutor(store, federation, catalog.catalog(), users, mergeChecker);
    executor.registerHandler();
    merges = new MergeService(store, federation, mergeChecker, executor, meters);
    autoMergeWorker =
        new AutoMergeWorker(cluster, federation, catalog.catalog(), store, mergeChecker, merges);
  }

  public ReviewServices services() {
    return reviews;
  }

  public MergeChecker mergeChecker() {
    return mergeChecker;
  }

  public MergeService merges() {
    return merges;
  }

  /** Starts the background work. Call it after the federation has started. */
  public void start() {
    autoMergeWorker.start();
  }

  @Override
  public void close() {
    autoMergeWorker.close();
  }
}
