package dev.legate.server.review;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Empties the {@link VoteQueue} of the shards that this node leads. */
public final class VoteQueueWorker implements AutoCloseable {
  private static final int MAX_CONCURRENT_VOTE_COUNT = 16;

  private final SiteCluster cluster;
  private final VoteQueue queue;
  private final FailureIsolator isolator;
  private final PeriodicTask worker;

  public VoteQueueWorker(
      SiteCluster cluster, VoteQueue queue, Scheduler scheduler, MeterRegistry meters) {
    this.cluster = cluster;
    this.queue = queue;
    this.worker = scheduler.createWorker("vote-queue", Duration.ofSeconds(1), this::sendVotes);
    this.isolator = new FailureIsolator("vote_queue", meters);
  }

  public void start() {
    cluster.addCatalogListener(worker::signal);
    worker.start();
  }

  @Override
  public void close() {
    worker.close();
  }

  /** Returns whether the queue had any vote. */
  private boolean sendVotes() {
    List<VoteQueue.QueuedVote> votes = queue.listAllVotes();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONCURRENT_VOTE_COUNT, Thread.ofVirtual().factory())) {
      for (VoteQueue.QueuedVote vote : votes) {
        String item =
            "a vote on review %d in project %d".formatted(vote.number(), vote.projectId());
        executor.execute(() -> isolator.runTask(item, () -> sendIfDue(vote)));
      }
    }
    return !votes.isEmpty();
  }

  private void sendIfDue(VoteQueue.QueuedVote vote) {
    if (cluster.isLeader(cluster.locate(vote.projectId()).shardId())) {
      queue.sendVote(vote);
    }
  }
}
