package dev.legate.cluster.concurrent;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs blocking calls side by side. */
public final class Parallel {
  private Parallel() {}

  /**
   * Returns the results in the order of {@code inputs}, or throws the first failure once all calls
   * have ended.
   */
  public static <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> function) {
    if (inputs.size() <= 1) {
      return inputs.stream().map(function).toList();
    }
    List<Future<R>> futures;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      futures = inputs.stream().map(input -> executor.submit(() -> function.apply(input))).toList();
    }
    return futures.stream().map(Parallel::getResult).toList();
  }

  /** Like {@link #mapAll}, with the results by key. */
  public static <K, V> Map<K, V> computeAll(Set<K> keys, Function<K, V> function) {
    return ImmutableMap.copyOf(mapAll(keys, key -> Map.entry(key, function.apply(key))));
  }

  /** Like {@link #mapAll}, without results. */
  public static <T> void runAll(Collection<T> inputs, Consumer<T> action) {
    var _ =
        mapAll(
            inputs,
            input -> {
              action.accept(input);
              return input;
            });
  }

  /** Handles one input of {@link #forEach}. */
  public interface IoConsumer<T> {
    void accept(T input) throws IOException;
  }

  /**
   * Calls {@code action} for each input while holding one of {@code permits}. After a failure it
   * starts no further call, and throws once the running ones have ended.
   */
  public static <T> void forEach(Iterable<T> inputs, Semaphore permits, IoConsumer<T> action)
      throws IOException {
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (T input : inputs) {
        if (firstFailure.get() != null) {
          break;
        }
        permits.acquireUninterruptibly();
        executor.execute(() -> {
          try {
            action.accept(input);
          } catch (Throwable e) {
            firstFailure.compareAndSet(null, e);
          } finally {
            permits.release();
          }
        });
      }
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw (IOException) failure;
    }
  }

  private static <V> V getResult(Future<V> future) {
    if (future.state() == Future.State.FAILED) {
      Throwables.throwIfUnchecked(future.exceptionNow());
    }
    return future.resultNow();
  }
}
