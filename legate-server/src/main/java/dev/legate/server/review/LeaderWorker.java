package dev.legate.server.review;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Runs background work in the shards of projects that this node leads. The queued items are lost
 * with the leadership, so a new leader scans its shard for them.
 */
public final class LeaderWorker implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final SiteCluster cluster;
  private final FailureIsolator isolator;
  private final PeriodicTask worker;
  private final Set<Integer> unscannedShardIds = ConcurrentHashMap.newKeySet();

  /**
   * {@code scanShard} queues the items of a shard. {@code processItems} processes the queued items,
   * and returns whether any remain.
   */
  public LeaderWorker(
      String name,
      SiteCluster cluster,
      Scheduler scheduler,
      MeterRegistry meters,
      IntConsumer scanShard,
      BooleanSupplier processItems) {
    this.cluster = cluster;
    this.isolator = new FailureIsolator(name.replace('-', '_'), meters);
    this.worker = scheduler.createWorker(name, INTERVAL, () -> runStep(scanShard, processItems));
  }

  public void start() {
    cluster.addLeadershipListener((shardId, _) -> requestScan(shardId));
    cluster.listShards().forEach(location -> requestScan(location.shardId()));
    worker.start();
  }

  @Override
  public void close() {
    worker.close();
  }

  public void signal() {
    worker.signal();
  }

  public void requestScan(int shardId) {
    if (shardId != SiteCluster.METADATA_SHARD_ID) {
      unscannedShardIds.add(shardId);
      worker.signal();
    }
  }

  /** Runs {@code task} if this node leads the shard, and {@code requeue} if it was postponed. */
  public void runAsLeader(int shardId, Object item, FailureIsolator.Task task, Runnable requeue) {
    if (cluster.isLeader(shardId)
        && isolator.runTask(item, task) == FailureIsolator.Result.POSTPONED) {
      requeue.run();
    }
  }

  private boolean runStep(IntConsumer scanShard, BooleanSupplier processItems) {
    for (int shardId : List.copyOf(unscannedShardIds)) {
      unscannedShardIds.remove(shardId);
      runAsLeader(
          shardId,
          "shard " + shardId,
          () -> scanShard.accept(shardId),
          () -> unscannedShardIds.add(shardId));
    }
    return processItems.getAsBoolean() || !unscannedShardIds.isEmpty();
  }
}
