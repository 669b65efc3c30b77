package dev.legate.cluster.concurrent;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs blocking calls side by side. */
public final class Parallel {
  private Parallel() {}

  /**
   * Applies {@code function} to each key, and throws the first failure once all calls have ended.
   */
  public static <K, V> Map<K, V> computeAll(Set<K> keys, Function<K, V> function) {
    if (keys.size() <= 1) {
      return Maps.toMap(keys, function::apply);
    }
    Map<K, Future<V>> futures;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      futures = Maps.toMap(keys, key -> executor.submit(() -> function.apply(key)));
    }
    return ImmutableMap.copyOf(Maps.transformValues(futures, Parallel::getResult));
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
