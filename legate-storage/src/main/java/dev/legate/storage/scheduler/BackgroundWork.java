package dev.legate.storage.scheduler;

import dev.legate.storage.scheduler.BackgroundGate.Permit;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The gates through which one node passes backlog and repacks while it has users. Only the disk's
 * gate is acquired inside another. journal/backlog-isolation.md has the measurements.
 */
public final class BackgroundWork {
  private static final Duration USER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(3);

  private static final ThreadLocal<Boolean> IS_MARKED = ThreadLocal.withInitial(() -> false);

  private final MonotonicClock clock;
  private final BackgroundGate processorGate;
  private final BackgroundGate packingGate;
  private final BackgroundGate diskGate;
  private final BackgroundGate commitGate;
  private final BackgroundGate sweepGate;
  private volatile long usersEndNanos;
  private volatile long backlogEndNanos;

  /**
   * While the node has users, syncs and commits each take {@code timeShare} of the time. During a
   * backlog they take more for as long as {@code hasIdleProcessors} is true.
   */
  public BackgroundWork(MonotonicClock clock, double timeShare, BooleanSupplier hasIdleProcessors) {
    var share =
        new BackgroundShare(
            clock, timeShare, () -> hasBacklog() && hasIdleProcessors.getAsBoolean());
    this.clock = clock;
    usersEndNanos = clock.readNanos();
    backlogEndNanos = clock.readNanos();
    processorGate = new BackgroundGate(clock, this::hasUsers, /* idleRatio= */ () -> 0);
    packingGate = new BackgroundGate(clock, this::hasUsers, /* idleRatio= */ () -> 0);
    diskGate = new BackgroundGate(clock, this::hasUsers, share::updateIdleRatio);
    commitGate = new BackgroundGate(clock, this::hasUsers, share::updateIdleRatio);
    sweepGate = new BackgroundGate(clock, this::hasUsers, /* idleRatio= */ () -> 0);
  }

  public void registerGauges(MeterRegistry meters) {
    Map.of(
            "processor",
            processorGate,
            "packing",
            packingGate,
            "disk",
            diskGate,
            "commit",
            commitGate,
            "sweep",
            sweepGate)
        .forEach((name, gate) ->
            Gauge.builder("legate.background.waiting.steps", gate::countWaitingSteps)
                .tag("gate", name)
                .register(meters));
  }

  /** Reports that a copy on this node has applied a user's command, wherever it was submitted. */
  public void recordUserWrite() {
    usersEndNanos = clock.readNanos() + USER_TIMEOUT.toNanos();
  }

  public boolean hasUsers() {
    return clock.readNanos() - usersEndNanos < 0;
  }

  /** Returns whether this node has sent, stored or committed backlog in the last few seconds. */
  public boolean hasBacklog() {
    return clock.readNanos() - backlogEndNanos < 0;
  }

  /**
   * Makes the files that this thread writes or replicates pass the disk's gate, until the close.
   */
  public static Permit markThread() {
    boolean wasMarked = IS_MARKED.get();
    IS_MARKED.set(true);
    return () -> IS_MARKED.set(wasMarked);
  }

  public static boolean isThreadMarked() {
    return IS_MARKED.get();
  }

  /** Starts reading and packing one delivery of backlog, which never waits for the disk's gate. */
  public Permit startPacking() {
    return startBacklogStep(packingGate);
  }

  /** Starts hashing and writing up to 2 MiB of backlog, on a marked thread. */
  public Permit startProcessing() {
    return startBacklogStep(processorGate);
  }

  /** Starts a log entry of backlog, in any shard. The step lasts until the entry is applied. */
  public Permit startCommit() {
    return startBacklogStep(commitGate);
  }

  /** Starts one commit of work that visits many projects, such as a switchover. */
  public Permit startSweepCommit() {
    return sweepGate.acquirePermit();
  }

  /** Starts a sync, which waits only on a marked thread. */
  public Permit startSync() {
    return isThreadMarked() ? diskGate.acquirePermit() : () -> {};
  }

  private Permit startBacklogStep(BackgroundGate gate) {
    backlogEndNanos = clock.readNanos() + BACKLOG_TIMEOUT.toNanos();
    Permit step = gate.acquirePermit();
    Permit mark = markThread();
    return () -> {
      mark.close();
      step.close();
    };
  }
}
