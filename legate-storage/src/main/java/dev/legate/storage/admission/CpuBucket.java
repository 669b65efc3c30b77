package dev.legate.storage.admission;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The token bucket of one owner's paced work, which sleeps while the bucket is empty. The buckets
 * get equal shares of the {@link CpuAllowance}.
 */
final class CpuBucket {
  private static final long CAPACITY_NANOS = Duration.ofMillis(50).toNanos();

  private final String owner;
  private final CpuAllowance allowance;
  private final double maxProcessors;

  /** Only its holder sleeps, so a change of the allowance affects all waiting tasks at once. */
  private final Lock queue = new ReentrantLock(/* fair= */ true);

  /** Lets one new request at a time into {@code queue}, so that work in progress finishes first. */
  private final Lock requestQueue = new ReentrantLock(/* fair= */ true);

  private long balanceNanos = CAPACITY_NANOS;
  private long refillNanos = System.nanoTime();

  CpuBucket(String owner, CpuAllowance allowance, double maxProcessors) {
    this.owner = owner;
    this.allowance = allowance;
    this.maxProcessors = maxProcessors;
  }

  void charge(long costNanos) {
    queue.lock();
    try {
      withdraw(costNanos);
    } finally {
      queue.unlock();
    }
  }

  /** Returns false if the owner's earlier requests are still waiting after {@code timeout}. */
  boolean tryChargeRequest(long costNanos, Duration timeout) {
    if (!Uninterruptibles.tryLockUninterruptibly(requestQueue, timeout)) {
      return false;
    }
    try {
      charge(costNanos);
      return true;
    } finally {
      requestQueue.unlock();
    }
  }

  private void withdraw(long costNanos) {
    allowance.waitingOwnerCount.incrementAndGet();
    double processors = refill();
    balanceNanos -= costNanos;
    long startNanos = refillNanos;
    while (balanceNanos < 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(
          Math.min((long) (-balanceNanos / processors), CpuAllowance.SAMPLE_INTERVAL_NANOS));
      processors = refill();
    }
    allowance.delayNanos.add(refillNanos - startNanos);
    allowance.recordCharge(costNanos);
    allowance.waitingOwnerCount.decrementAndGet();
  }

  /** Returns the owner's present share, in processors. */
  private double refill() {
    long nowNanos = System.nanoTime();
    double processors =
        Math.min(
            maxProcessors,
            allowance.computeProcessors(owner, nowNanos) / allowance.waitingOwnerCount.get());
    balanceNanos =
        Math.min(CAPACITY_NANOS, balanceNanos + (long) ((nowNanos - refillNanos) * processors));
    refillNanos = nowNanos;
    return processors;
  }
}
