package dev.legate.cluster.concurrent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.legate.storage.scheduler.Scheduler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Ends a deadlock in the virtual thread scheduler of JDK 25.
 *
 * <p>A released monitor wakes one waiter. If that is a virtual thread, it needs a carrier, while
 * the next waiter may be loading a class for which pinned threads wait on every carrier. Reading a
 * class from a jar takes the monitor of the JDK's cleaner, so a busy start-up can end this way.
 */
public final class CarrierWatchdog {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration MAX_STALLED_CPU_TIME = Duration.ofMillis(1);
  private static final int MAX_HELPER_COUNT = 256;

  private CarrierWatchdog() {}

  /** Watches the scheduler until the JVM exits. */
  public static void startWatching() {
    Scheduler.withSystemClock()
        .repeat("carrier-watchdog", PROBE_INTERVAL, CarrierWatchdog::probeScheduler);
  }

  private static void probeScheduler() throws InterruptedException {
    Thread probe = Thread.startVirtualThread(() -> {});
    int helperCount = 0;
    long previousCpuNanos = 0;
    while (!probe.join(STALL_TIMEOUT)) {
      List<ForkJoinWorkerThread> carriers = listCarriers();
      long cpuNanos =
          carriers.stream()
              .mapToLong(carrier ->
                  ManagementFactory.getThreadMXBean().getThreadCpuTime(carrier.threadId()))
              .sum();
      if (cpuNanos - previousCpuNanos < MAX_STALLED_CPU_TIME.toNanos()
          && helperCount < MAX_HELPER_COUNT) {
        carriers.forEach(carrier -> startHelper(carrier.getPool()));
        helperCount += carriers.size();
      }
      previousCpuNanos = cpuNanos;
    }
  }

  /**
   * Starts a thread that runs queued virtual threads until none is left. A higher parallelism would
   * start no carrier, because the pool adds one only for a task that finds its queue empty.
   */
  private static void startHelper(ForkJoinPool scheduler) {
    Thread.ofPlatform()
        .daemon()
        .name("carrier-helper")
        .start(() -> {
          var _ = scheduler.awaitQuiescence(STALL_TIMEOUT.toMillis(), MILLISECONDS);
        });
  }

  private static List<ForkJoinWorkerThread> listCarriers() {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    Thread[] threads = new Thread[2 * root.activeCount()];
    return Arrays.stream(threads, 0, root.enumerate(threads))
        .filter(thread -> thread.getClass().getSimpleName().equals("CarrierThread"))
        .map(ForkJoinWorkerThread.class::cast)
        .toList();
  }
}
