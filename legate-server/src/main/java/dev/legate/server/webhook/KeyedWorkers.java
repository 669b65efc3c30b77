package dev.legate.server.webhook;

import static java.util.Objects.requireNonNull;

import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.storage.admission.Admission;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/** Runs at most one virtual thread for each key, and none for a key without work. */
final class KeyedWorkers<K> implements AutoCloseable {

  private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);

  interface Step<K> {
    /** Returns the delay before the next step, or empty if no work remains. */
    Optional<Duration> run(K key);
  }

  private final FailureIsolator isolator;
  private final Admission.Job job;
  private final Step<K> step;
  private final Semaphore permits;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** For each running worker, whether it was signaled since its current step began. */
  private final Map<K, Boolean> signals = new ConcurrentHashMap<>();

  KeyedWorkers(int maxConcurrentSteps, FailureIsolator isolator, Admission.Job job, Step<K> step) {
    this.isolator = isolator;
    this.job = job;
    this.step = step;
    this.permits = new Semaphore(maxConcurrentSteps, true);
  }

  /** Ensures that a step for {@code key} starts after this call. Does not block. */
  void signal(K key) {
    if (signals.put(key, true) == null) {
      try {
        executor.execute(() -> runWorker(key));
      } catch (RejectedExecutionException e) {
        signals.remove(key);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void runWorker(K key) {
    try {
      while (!executor.isShutdown()) {
        signals.put(key, false);
        Optional<Duration> delay = runStep(key);
        if (delay.isPresent()) {
          Thread.sleep(delay.get());
        } else if (signals.remove(key, false)) {
          return;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<Duration> runStep(K key) throws InterruptedException {
    AtomicReference<Optional<Duration>> delay = new AtomicReference<>(Optional.of(FAILURE_DELAY));
    permits.acquire();
    try (var _ = job.startTask()) {
      isolator.runTask(key, () -> delay.set(step.run(key)));
    } finally {
      permits.release();
    }
    return requireNonNull(delay.get());
  }
}
