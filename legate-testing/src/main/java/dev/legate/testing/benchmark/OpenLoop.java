package dev.legate.testing.benchmark;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Starts operations at Poisson-distributed times, whether or not earlier ones have finished.
 * Latency counts from the scheduled time, so a stalled server cannot hide its queue.
 */
public final class OpenLoop {
  /** Beyond this backlog an operation is recorded as failed instead of exhausting the sockets. */
  private static final int MAX_IN_FLIGHT = 2000;

  private OpenLoop() {}

  public static Latencies run(
      double ratePerSecond, Duration duration, Latencies.Operation operation) {
    return runWhile(ratePerSecond, elapsed -> elapsed.compareTo(duration) < 0, operation);
  }

  /** Starts operations for as long as {@code condition} accepts the elapsed time. */
  public static Latencies runWhile(
      double ratePerSecond, Predicate<Duration> condition, Latencies.Operation operation) {
    Latencies latencies = new Latencies();
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
    RandomGenerator random = new SplittableRandom();
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long offsetNanos = 0;
          condition.test(Duration.ofNanos(offsetNanos));
          offsetNanos += (long) (random.nextExponential() * 1e9 / ratePerSecond)) {
        long scheduledNanos = startNanos + offsetNanos;
        while (System.nanoTime() - scheduledNanos < 0) {
          LockSupport.parkNanos(scheduledNanos - System.nanoTime());
        }
        if (permits.tryAcquire()) {
          executor.execute(() -> {
            latencies.measureFrom(scheduledNanos, operation);
            permits.release();
          });
        } else {
          latencies.recordFailure(MAX_IN_FLIGHT + " operations are in flight");
        }
      }
    }
    return latencies;
  }

  /** Like {@link #run}, on a thread of its own. */
  public static CompletableFuture<Latencies> start(
      double ratePerSecond, Duration duration, Latencies.Operation operation) {
    return CompletableFuture.supplyAsync(
        () -> run(ratePerSecond, duration, operation), Thread.ofPlatform()::start);
  }
}
