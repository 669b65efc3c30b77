package dev.legate.federation.link;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Commits this node's incoming backlog a little at a time. Credits bound only the average rate, and
 * the deliveries that pile up during any pause would otherwise all enter the log ahead of local
 * writes.
 */
public final class BacklogGate {
  private static final int PROCESSORS_PER_COMMIT = 4;

  /** A shard without a leader must not keep the other shards' backlog out. */
  private static final Duration MAX_HOLD_TIME = Duration.ofMillis(200);

  private final Semaphore slots =
      new Semaphore(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), PROCESSORS_PER_COMMIT),
          /* fair= */ true);
  private final ConcurrentMap<Integer, Lock> locksByShard = new ConcurrentHashMap<>();
  private final CreditIssuer credits;

  public BacklogGate(CreditIssuer credits) {
    this.credits = credits;
  }

  /** Refuses with OVERLOADED if the shard's earlier commits take longer than {@code timeout}. */
  public <T> T runCommit(int shardId, Duration timeout, Supplier<T> commit) {
    Stopwatch queued = Stopwatch.createStarted();
    Lock shardLock =
        locksByShard.computeIfAbsent(shardId, _ -> new ReentrantLock(/* fair= */ true));
    if (!Uninterruptibles.tryLockUninterruptibly(shardLock, timeout)) {
      throw new RefusedException(
          Code.OVERLOADED, "shard %d is busy with earlier backlog".formatted(shardId));
    }
    try {
      return runInSlot(queued, commit);
    } finally {
      shardLock.unlock();
    }
  }

  private <T> T runInSlot(Stopwatch queued, Supplier<T> commit) {
    slots.acquireUninterruptibly();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    var _ =
        released
            .completeOnTimeout(true, MAX_HOLD_TIME.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(slots::release);
    try {
      credits.recordBacklogWait(queued.elapsed());
      return commit.get();
    } finally {
      released.complete(true);
    }
  }
}
