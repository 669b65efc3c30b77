package dev.legate.cluster.shard;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.raft.GroupClient;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ShardStore;
import dev.legate.storage.scheduler.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A copy of a busy shard that only serves fetches. It has no vote and no Raft log, no write waits
 * for it, and it runs no background work. Its reads use the same barrier as those of a member.
 */
final class ReadCopy implements LocalCopy, AutoCloseable {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(1);

  /** A copy that has not heard from the leader for this long admits no request. */
  private static final Duration MAX_SILENCE = TransferService.LONG_POLL_TIME.multipliedBy(2);

  private final int shardId;
  private final NodeContext context;
  private final GroupClient client;
  private final ShardStore store;
  private final ShardDownloads downloads;
  private final ShardApplier applier;
  private final NonVotingFollower follower;
  private final PeriodicTask task;
  private volatile boolean caughtUp;
  private volatile boolean lagging = true;
  private volatile Deadline silenceDeadline = Deadline.after(Duration.ZERO);
  private boolean busy;

  ReadCopy(int shardId, NodeContext context, GroupClient client) {
    this.shardId = shardId;
    this.context = context;
    this.client = client;
    store = context.store().openShard(shardId);
    downloads = new ShardDownloads(shardId, context, store, client);
    applier =
        new ShardApplier(
            context.settings().site(),
            shardId,
            store,
            downloads::ensurePresent,
            (_, _, _) -> {},
            _ -> {},
            () -> {},
            context.meters().counter("legate.cluster.internal.errors")::increment);
    follower = new NonVotingFollower(downloads, applier, this::findSource);
    task = context.scheduler().createTask("read-copy-" + shardId, Duration.ZERO, this::advance);
  }

  void start() {
    task.start();
  }

  @Override
  public ShardStore store() {
    return store;
  }

  @Override
  public ShardApplier applier() {
    return applier;
  }

  @Override
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  boolean isServing() {
    return !lagging && !silenceDeadline.isExpired() && !downloads.isBlockingApplier();
  }

  @CanIgnoreReturnValue
  @Override
  public boolean waitUntilCaughtUp(MemberStatus leader, Deadline deadline) {
    Predicate<LogPosition> isCovered = position -> applier.covers(position, leader);
    lagging =
        !applier.waitUntil(
            isCovered, Comparators.min(deadline, Deadline.after(ShardCopy.MAX_SERVING_LAG)));
    boolean covered = applier.waitUntil(isCovered, deadline);
    if (covered) {
      caughtUp = true;
    }
    return covered;
  }

  /** Keeps the members from discarding what follows this copy's snapshot while it catches up. */
  void updateHold() {
    downloads.updateHold(lagging, applier);
  }

  @Override
  public void close() {
    lagging = true;
    downloads.close();
    task.close();
  }

  private void advance() throws IOException {
    LogPosition start = applier.getAppliedPosition();
    // Only the leader knows of each commit at once.
    Optional<String> leader = client.findLeader().filter(_ -> busy && !lagging);
    busy = false;
    try {
      if (leader.isPresent()) {
        follower.follow(leader.get());
      } else {
        long startNanos = System.nanoTime();
        boolean current = follower.catchUp();
        lagging = !current || System.nanoTime() - startNanos > ShardCopy.MAX_SERVING_LAG.toNanos();
      }
    } catch (IOException | RuntimeException e) {
      lagging = true;
      throw e;
    }
    silenceDeadline = Deadline.after(MAX_SILENCE);
    busy = !applier.getAppliedPosition().equals(start);
  }

  private MemberStatus findSource() {
    return client
        .confirmLeader(Deadline.after(LEADER_TIMEOUT))
        .orElseThrow(() -> context.createOutageRefusal(shardId));
  }
}
