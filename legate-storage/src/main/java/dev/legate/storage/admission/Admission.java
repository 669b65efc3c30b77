package dev.legate.storage.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.sun.management.OperatingSystemMXBean;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests and background jobs of one node, each as a {@link Task} that reserves heap
 * from one {@link MemoryBudget}.
 *
 * <p>A request first needs a slot of its kind's {@link RequestQueue}. If it computes for long, it
 * gives the slot up, and the {@link CpuPacer} slows it like a background job.
 */
public final class Admission {
  private static final long FOREGROUND_NANOS = Duration.ofMillis(30).toNanos();
  private static final double USER_MEMORY_SHARE = 1.0 / 2;
  private static final double JOB_MEMORY_SHARE = 3.0 / 4;

  private final AdmissionConfig config;
  private final LoadProbe probe;
  private final CpuAllowance allowance;
  private final CpuPacer pacer;
  private final Map<RequestKind, RequestQueue> queues = new EnumMap<>(RequestKind.class);
  private final MemoryBudget budget;
  private final Counter refusals;
  private volatile Duration schedulingDelay = Duration.ZERO;
  private volatile boolean hasIdleProcessors;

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
    this.config = config;
    int processorCount = Runtime.getRuntime().availableProcessors();
    probe =
        new LoadProbe(
            processorCount,
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
            this::updateLimits);
    allowance = new CpuAllowance(config, processorCount);
    pacer = new CpuPacer(allowance, probe::requestSamples, meters);
    budget = new MemoryBudget(config, meters);
    refusals = meters.counter("legate.cpu.refusals");
    for (RequestKind kind : RequestKind.values()) {
      var limit = new ConcurrencyLimit(kind, processorCount, config.targetUtilization());
      var queue =
          new RequestQueue(
              kind, config.queueTimeout(), limit, probe::requestSamples, System::nanoTime);
      queues.put(kind, queue);
      Tags tags = Tags.of("kind", Ascii.toLowerCase(kind.name()));
      meters.gauge("legate.cpu.slots", tags, queue, RequestQueue::getSlotCount);
      meters.gauge("legate.cpu.queued", tags, queue, RequestQueue::getWaiterCount);
    }
    meters.gauge("legate.cpu.delay.seconds", this, node -> node.schedulingDelay.toNanos() / 1e9);
  }

  /**
   * Starts a request of {@code user} on this thread, once it has a slot.
   *
   * @param isContinuation whether an earlier request has begun the same Git command
   * @param transportBytes the memory of the request's thread and of its connection's buffers
   * @throws RefusedException if the node is overloaded, or the user has too many requests
   */
  public Task startRequest(
      String user, RequestKind kind, boolean isContinuation, long transportBytes) {
    Owner owner = users.compute(user, this::addRequest);
    RequestQueue.Slot slot = requireNonNull(queues.get(kind)).enqueue(user, isContinuation);
    if (!slot.awaitGrant()) {
      removeRequest(user);
      throw createRefusal(kind.describeOverload());
    }
    return startRequestTask(owner, kind, transportBytes, slot::release);
  }

  /** Starts a request that needs no slot, because another node has given it one. */
  public Task startRequest(String user, long transportBytes) {
    return startRequestTask(
        users.compute(user, this::addRequest), RequestKind.OTHER, transportBytes, () -> {});
  }

  /**
   * Like {@link #startRequest}, for a request that another node serves. It waits for the user's
   * share at that node, so it must not fill the share that requests from that node wait for here.
   */
  public Task startRelay(String user, long transportBytes) {
    return startRequest(user + " through other nodes", transportBytes);
  }

  /**
   * Returns how full the queue of {@code kind} would be with {@code addedCount} more requests. At 1
   * it begins to refuse.
   */
  public double computeQueueFill(RequestKind kind, int addedCount) {
    RequestQueue queue = requireNonNull(queues.get(kind));
    return (double) (queue.getWaiterCount() + addedCount) / queue.getOverloadLength();
  }

  /** Creates a kind of background work that keeps at most {@code maxProcessors} busy on average. */
  public Job newJob(String name, double maxProcessors) {
    var owner = new Owner(name, /* isJob= */ true, JOB_MEMORY_SHARE);
    LongConsumer charger = pacer.createJobCharger(owner, maxProcessors);
    return () -> startTask(owner, new CpuMeter(charger, 0), 0, () -> {}, () -> {});
  }

  /** Returns the most that one task of a {@link Job} can reserve. */
  public long getMaxJobBytes() {
    return budget.computeMaxTaskBytes(JOB_MEMORY_SHARE);
  }

  /** Returns the task of this thread, or {@link Task#UNLIMITED}. */
  public Task getCurrentTask() {
    return currentTask.get();
  }

  private Task startRequestTask(
      Owner owner, RequestKind kind, long transportBytes, Runnable slotReleaser) {
    LongConsumer charger =
        costNanos -> {
          slotReleaser.run();
          pacer.chargeRequest(owner, kind, costNanos);
        };
    AdmittedTask task =
        startTask(
            owner,
            new CpuMeter(charger, FOREGROUND_NANOS),
            transportBytes,
            slotReleaser,
            () -> removeRequest(owner.name));
    try {
      task.getMemory().adjustUsage(transportBytes);
      return task;
    } catch (RefusedException e) {
      task.close();
      throw e;
    }
  }

  private AdmittedTask startTask(
      Owner owner, CpuMeter cpu, long transportBytes, Runnable slotReleaser, Runnable onClose) {
    Task enclosingTask = currentTask.get();
    MemoryAccount memory =
        budget.openAccount(owner, new ClientWatch(cpu, config.keepaliveInterval()), transportBytes);
    var task =
        new AdmittedTask(
            cpu,
            memory,
            new EstimatedWorkingSet(memory),
            slotReleaser,
            () -> {
              currentTask.set(enclosingTask);
              onClose.run();
            });
    currentTask.set(task);
    return task;
  }

  /** Returns whether the last sample showed room for more background work, and requests more. */
  public boolean hasIdleProcessors() {
    probe.requestSamples();
    return hasIdleProcessors;
  }

  private void updateLimits(LoadSample sample) {
    hasIdleProcessors = sample.hasIdleProcessors();
    schedulingDelay = sample.schedulingDelay();
    allowance.update(sample);
    queues.values().forEach(queue -> queue.update(sample));
  }

  private Owner addRequest(String user, @Nullable Owner existing) {
    Owner owner =
        existing != null ? existing : new Owner(user, /* isJob= */ false, USER_MEMORY_SHARE);
    if (owner.taskCount.get() >= config.maxRequestsPerUser()) {
      throw createRefusal(
          "%s has %d requests in progress, which is the limit; try again shortly"
              .formatted(user, config.maxRequestsPerUser()));
    }
    owner.taskCount.incrementAndGet();
    return owner;
  }

  private void removeRequest(String user) {
    users.computeIfPresent(
        user, (_, owner) -> owner.taskCount.decrementAndGet() == 0 ? null : owner);
  }

  private RefusedException createRefusal(String message) {
    refusals.increment();
    return new RefusedException(Code.OVERLOADED, message);
  }
}
