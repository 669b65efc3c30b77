package dev.legate.federation.site;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs federation's background work on virtual threads, and interrupts it when the node stops. */
public final class Tasks implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Tasks.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("federation-", 0).factory());

  /** Runs {@code task} once, and logs its failure. */
  public void start(String name, Runnable task) {
    try {
      executor.execute(() -> runAndLog(name, task));
    } catch (RejectedExecutionException e) {
      logger.debug("Task \"{}\" was not started because the node is stopping", name, e);
    }
  }

  /** Runs {@code task} now, and again {@code interval} after each run, whether or not it fails. */
  public void repeat(String name, Duration interval, Runnable task) {
    start(
        name,
        () -> {
          while (isRunning()) {
            runAndLog(name, task);
            sleep(interval);
          }
        });
  }

  public <T> CompletableFuture<T> supplyAsync(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, executor);
  }

  public CompletableFuture<Void> runAsync(Runnable task) {
    return CompletableFuture.runAsync(task, executor);
  }

  /** Applies {@code function} to all inputs concurrently, and returns the results in order. */
  public <T, R> List<R> mapConcurrently(Collection<T> inputs, Function<T, R> function) {
    List<CompletableFuture<R>> futures =
        inputs.stream().map(input -> supplyAsync(() -> function.apply(input))).toList();
    return futures.stream().map(Tasks::await).toList();
  }

  public <T> void runConcurrently(Collection<T> inputs, Consumer<T> action) {
    inputs.stream()
        .map(input -> runAsync(() -> action.accept(input)))
        .toList()
        .forEach(Tasks::await);
  }

  public boolean isRunning() {
    return !executor.isShutdown();
  }

  /** Returns the value of {@code future}, or throws the exception of its task unwrapped. */
  @CanIgnoreReturnValue
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  public static void acquirePermit(Semaphore semaphore) {
    try {
      semaphore.acquire();
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  /** Restores the interrupt flag, and returns the exception that unwinds the thread. */
  public static OutcomeUnknownException propagateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new OutcomeUnknownException("the node is stopping", cause);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    try {
      if (!executor.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        logger.warn("Federation tasks did not stop within {} s", SHUTDOWN_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runAndLog(String name, Runnable task) {
    try {
      task.run();
    } catch (RefusedException | OutcomeUnknownException | RpcException e) {
      // Elections and cuts cause these, and are logged where they are detected.
      logger.debug("Task \"{}\" did not complete", name, e);
    } catch (RuntimeException e) {
      if (isRunning()) {
        logger.error("Task \"{}\" failed", name, e);
      }
    }
  }
}
