package dev.legate.storage.cpu;

import static com.google.common.util.concurrent.Uninterruptibles.tryLockUninterruptibly;

import com.sun.management.OperatingSystemMXBean;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps long computations, and users with many requests, from delaying everyone else.
 *
 * <p>A request runs in the foreground, unhindered, unless its user has many in progress or it
 * computes for long. All other work is paced: it is charged to its owner's token bucket, and sleeps
 * while that is empty. The buckets get equal shares of the {@link CpuAllowance}.
 *
 * <p>Scheduling is cooperative, because virtual threads are never preempted. A task holds no
 * permit, so one that blocks on a client or a disk delays nobody.
 */
public final class CpuScheduler {
  public static final double DEFAULT_TARGET_UTILIZATION = 0.6;

  /** The nominal CPU time of a request, including its share of replication. */
  private static final long REQUEST_COST_NANOS = Duration.ofMillis(2).toNanos();

  private static final long FOREGROUND_NANOS = Duration.ofMillis(10).toNanos();
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long BUCKET_CAPACITY_NANOS = Duration.ofMillis(50).toNanos();

  /** Virtual threads have no CPU clock. Longer times between two checkpoints are mostly waits. */
  private static final long MAX_CHECKPOINT_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  /** An upper bound for the kernel's copy and for TLS. */
  private static final long MAX_NANOS_PER_TRANSFERRED_BYTE = 2;

  private static final ThreadLocal<@Nullable Task> currentTask = new ThreadLocal<>();
  private static final CpuScheduler SHARED = createForProcess();

  /**
   * @param foregroundRequests tasks of one owner beyond which further requests are paced
   * @param maxRequests tasks of one owner beyond which further requests are refused
   * @param queueTimeout how long a request waits for its owner's earlier ones
   */
  record Limits(int foregroundRequests, int maxRequests, Duration queueTimeout) {}

  private final CpuAllowance allowance;
  private final Limits limits;

  /** Has an entry only for an owner with a task. */
  private final Map<String, Bucket> bucketsByOwner = new HashMap<>();

  private final AtomicInteger waitingOwnerCount = new AtomicInteger();
  private final LongAdder delayNanos = new LongAdder();
  private final LongAdder refusalCount = new LongAdder();

  CpuScheduler(CpuAllowance allowance, Limits limits) {
    this.allowance = allowance;
    this.limits = limits;
  }

  /** Returns the scheduler of this process, whose CPU time it measures. */
  public static CpuScheduler shared() {
    return SHARED;
  }

  /**
   * Sets the limits of paced work.
   *
   * @param maxProcessorCount processors that paced work may use even on an idle node
   * @param targetUtilization fraction of all processors up to which paced work may load a node that
   *     has other users
   */
  public void configure(int maxProcessorCount, double targetUtilization) {
    allowance.configure(maxProcessorCount, targetUtilization);
  }

  /**
   * Starts a request of the user {@code login} on this thread, after a wait if that user has many.
   *
   * @throws RefusedException if too many of the user's requests wait, or this one waits too long
   */
  public Task startRequest(String login) {
    Task task = new Task(login);
    task.unchargedNanos = -FOREGROUND_NANOS;
    try {
      long nowNanos = System.nanoTime();
      if (task.earlierTaskCount < limits.foregroundRequests()) {
        allowance.recordForeground(login, REQUEST_COST_NANOS, nowNanos);
      } else if (task.earlierTaskCount >= limits.maxRequests()) {
        throw createRefusal(
            "%s has %d requests in progress, which is the limit"
                .formatted(login, limits.maxRequests()));
      } else if (allowance.isContended(login, nowNanos)) {
        task.bucket.chargeRequest();
        task.unchargedNanos = -REQUEST_COST_NANOS;
      }
      return task;
    } catch (RefusedException e) {
      task.close();
      throw e;
    }
  }

  /** Starts background work on this thread. {@code owner} must differ from every login. */
  public Task startTask(String owner) {
    return new Task(owner);
  }

  /**
   * Accounts for the time since this thread's last checkpoint, and may sleep. A computation should
   * call it at least once a millisecond. It does nothing on a thread without a task.
   */
  public static void checkpoint() {
    Task task = currentTask.get();
    if (task != null) {
      task.checkpoint(MAX_CHECKPOINT_INTERVAL_NANOS);
    }
  }

  /**
   * Like {@link #checkpoint}, after a network read or write that began at the last checkpoint. Time
   * beyond what {@code byteCount} bytes can cost was a wait, and is not charged.
   */
  public static void checkpointAfterTransfer(int byteCount) {
    Task task = currentTask.get();
    if (task != null) {
      task.checkpoint(MAX_NANOS_PER_TRANSFERRED_BYTE * byteCount);
    }
  }

  /** Returns the time for which owners have been waiting, summed over the owners. */
  public Duration getTotalDelay() {
    return Duration.ofNanos(delayNanos.sum());
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }

  private RefusedException createRefusal(String reason) {
    refusalCount.increment();
    return new RefusedException(Code.OVERLOADED, reason + "; try again shortly");
  }

  private static CpuScheduler createForProcess() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new CpuScheduler(
        new CpuAllowance(processorCount, system::getProcessCpuTime, System.nanoTime()),
        new Limits(Math.max(8, 2 * processorCount), 1024, Duration.ofSeconds(30)));
  }

  /** One piece of work, confined to the thread that started it. */
  public final class Task implements AutoCloseable {
    private final @Nullable Task enclosingTask = currentTask.get();
    private final Bucket bucket;
    private final int earlierTaskCount;
    private boolean hasCheckpoint;
    private long checkpointNanos;
    private long unchargedNanos;

    private Task(String owner) {
      synchronized (bucketsByOwner) {
        bucket = bucketsByOwner.computeIfAbsent(owner, Bucket::new);
        earlierTaskCount = bucket.taskCount++;
      }
      currentTask.set(this);
    }

    @Override
    public void close() {
      currentTask.set(enclosingTask);
      synchronized (bucketsByOwner) {
        if (--bucket.taskCount == 0) {
          bucketsByOwner.remove(bucket.owner);
        }
      }
    }

    @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields leaves its carrier.
    private void checkpoint(long maxIntervalNanos) {
      long nowNanos = System.nanoTime();
      if (hasCheckpoint) {
        unchargedNanos += Math.min(nowNanos - checkpointNanos, maxIntervalNanos);
      }
      if (unchargedNanos >= TIME_SLICE_NANOS) {
        bucket.charge(unchargedNanos);
        unchargedNanos = 0;
        if (Thread.currentThread().isVirtual()) {
          Thread.yield();
        }
        nowNanos = System.nanoTime();
      }
      hasCheckpoint = true;
      checkpointNanos = nowNanos;
    }
  }

  /** The CPU time that one owner may spend at once. */
  private final class Bucket {
    private final String owner;

    /** Only its holder sleeps, so a change of the allowance affects all waiting tasks at once. */
    private final Lock queue = new ReentrantLock(/* fair= */ true);

    /**
     * Lets one new request at a time into {@code queue}, so that work in progress finishes first.
     */
    private final Lock requestQueue = new ReentrantLock(/* fair= */ true);

    private int taskCount;
    private long balanceNanos = BUCKET_CAPACITY_NANOS;
    private long refillNanos = System.nanoTime();

    Bucket(String owner) {
      this.owner = owner;
    }

    void charge(long costNanos) {
      queue.lock();
      try {
        withdraw(costNanos);
      } finally {
        queue.unlock();
      }
    }

    void chargeRequest() {
      if (!tryLockUninterruptibly(requestQueue, limits.queueTimeout())) {
        throw createRefusal(
            "the server is busy, and earlier requests of %s are still waiting after %d s"
                .formatted(owner, limits.queueTimeout().toSeconds()));
      }
      try {
        charge(REQUEST_COST_NANOS);
      } finally {
        requestQueue.unlock();
      }
    }

    private void withdraw(long costNanos) {
      waitingOwnerCount.incrementAndGet();
      double processors = refill();
      balanceNanos -= costNanos;
      long startNanos = refillNanos;
      while (balanceNanos < 0 && !Thread.currentThread().isInterrupted()) {
        LockSupport.parkNanos(
            Math.min((long) (-balanceNanos / processors), CpuAllowance.SAMPLE_INTERVAL_NANOS));
        processors = refill();
      }
      delayNanos.add(refillNanos - startNanos);
      allowance.recordCharge(costNanos);
      waitingOwnerCount.decrementAndGet();
    }

    /** Returns the owner's present share, in processors. */
    private double refill() {
      long nowNanos = System.nanoTime();
      double processors = allowance.computeProcessors(owner, nowNanos) / waitingOwnerCount.get();
      balanceNanos =
          Math.min(
              BUCKET_CAPACITY_NANOS, balanceNanos + (long) ((nowNanos - refillNanos) * processors));
      refillNanos = nowNanos;
      return processors;
    }
  }
}
