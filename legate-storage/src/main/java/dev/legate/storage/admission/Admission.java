package dev.legate.storage.admission;

import com.sun.management.OperatingSystemMXBean;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests and background jobs of one node, each as a {@link Task} that reserves heap
 * from one {@link MemoryBudget}.
 *
 * <p>A request runs in the foreground, unhindered, unless its user has many in progress or it
 * computes for long. All other work is paced by its owner's {@link CpuBucket}.
 */
public final class Admission {
  /** The nominal CPU time of a request, including its share of replication. */
  private static final long REQUEST_COST_NANOS = Duration.ofMillis(2).toNanos();

  private static final long FOREGROUND_NANOS = Duration.ofMillis(10).toNanos();
  private static final double USER_MEMORY_SHARE = 1.0 / 2;
  private static final double JOB_MEMORY_SHARE = 3.0 / 4;

  private final AdmissionConfig config;
  private final CpuAllowance allowance;
  private final MemoryBudget budget;
  private final Counter refusals;

  /** Has an entry only for a user with a task. */
  private final ConcurrentMap<String, Owner> users = new ConcurrentHashMap<>();

  @SuppressWarnings("ThreadLocalUsage") // One process can run several nodes.
  private final ThreadLocal<Task> currentTask = ThreadLocal.withInitial(() -> Task.UNLIMITED);

  /** One kind of background work, whose tasks share their limits as those of a user do. */
  public interface Job {
    /** Starts a task on this thread. */
    Task startTask();
  }

  public Admission(AdmissionConfig config, MeterRegistry meters) {
    this(
        config,
        new CpuAllowance(
            config,
            Runtime.getRuntime().availableProcessors(),
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
            System.nanoTime()),
        meters);
  }

  Admission(AdmissionConfig config, CpuAllowance allowance, MeterRegistry meters) {
    this.config = config;
    this.allowance = allowance;
    budget = new MemoryBudget(config, meters);
    refusals = meters.counter("legate.cpu.refusals");
    FunctionCounter.builder(
            "legate.cpu.paced.seconds", allowance.delayNanos, nanos -> nanos.doubleValue() / 1e9)
        .register(meters);
  }

  /**
   * Starts a request of {@code user} on this thread, after a wait if that user has many.
   *
   * @param transportBytes the memory of the request's thread and of its connection's buffers
   * @throws RefusedException if too many of the user's requests wait, or this one waits too long
   */
  public Task startRequest(String user, long transportBytes) {
    Owner owner = users.compute(user, this::addRequest);
    AdmittedTask task = startTask(owner, transportBytes, () -> removeRequest(user));
    try {
      long nowNanos = System.nanoTime();
      long creditNanos = FOREGROUND_NANOS;
      if (owner.taskCount.get() <= config.foregroundRequestsPerUser()) {
        allowance.recordForeground(user, REQUEST_COST_NANOS, nowNanos);
      } else if (allowance.isContended(user, nowNanos)) {
        if (!owner.cpu.tryChargeRequest(REQUEST_COST_NANOS, config.queueTimeout())) {
          throw createRefusal(
              "the server is busy, and earlier requests of %s are still waiting after %d s"
                  .formatted(user, config.queueTimeout().toSeconds()));
        }
        creditNanos = REQUEST_COST_NANOS;
      }
      task.cpu().addCredit(creditNanos);
      task.memory().adjustUsage(transportBytes);
      return task;
    } catch (RefusedException e) {
      task.close();
      throw e;
    }
  }

  /**
   * Like {@link #startRequest}, for a request that another node serves. It waits for the user's
   * share at that node, so it must not fill the share that requests from that node wait for here.
   */
  public Task startRelay(String user, long transportBytes) {
    return startRequest(user + " through other nodes", transportBytes);
  }

  /** Creates a kind of background work that keeps at most {@code maxProcessors} busy on average. */
  public Job newJob(String name, double maxProcessors) {
    var owner =
        new Owner(
            name,
            /* isJob= */ true,
            JOB_MEMORY_SHARE,
            new CpuBucket(":" + name, allowance, maxProcessors));
    return () -> startTask(owner, 0, () -> {});
  }

  /** Returns the most that one task of a {@link Job} can reserve. */
  public long getMaxJobBytes() {
    return budget.computeMaxTaskBytes(JOB_MEMORY_SHARE);
  }

  /** Returns the task of this thread, or {@link Task#UNLIMITED}. */
  public Task getCurrentTask() {
    return currentTask.get();
  }

  private AdmittedTask startTask(Owner owner, long transportBytes, Runnable onClose) {
    Task enclosingTask = currentTask.get();
    var cpu = new CpuMeter(owner.cpu);
    MemoryAccount memory =
        budget.openAccount(owner, new ClientWatch(cpu, config.keepaliveInterval()), transportBytes);
    var task =
        new AdmittedTask(
            cpu,
            memory,
            new EstimatedWorkingSet(memory),
            () -> {
              currentTask.set(enclosingTask);
              onClose.run();
            });
    currentTask.set(task);
    return task;
  }

  private Owner addRequest(String user, @Nullable Owner existing) {
    Owner owner =
        existing != null
            ? existing
            : new Owner(
                user,
                /* isJob= */ false,
                USER_MEMORY_SHARE,
                new CpuBucket(user, allowance, Double.MAX_VALUE));
    if (owner.taskCount.get() >= config.maxRequestsPerUser()) {
      throw createRefusal(
          "%s has %d requests in progress, which is the limit"
              .formatted(user, config.maxRequestsPerUser()));
    }
    owner.taskCount.incrementAndGet();
    return owner;
  }

  private void removeRequest(String user) {
    users.computeIfPresent(
        user, (_, owner) -> owner.taskCount.decrementAndGet() == 0 ? null : owner);
  }

  private RefusedException createRefusal(String reason) {
    refusals.increment();
    return new RefusedException(Code.OVERLOADED, reason + "; try again shortly");
  }
}
