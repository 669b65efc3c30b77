package dev.legate.cluster.concurrent;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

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

  private static <V> V getResult(Future<V> future) {
    if (future.state() == Future.State.FAILED) {
      Throwables.throwIfUnchecked(future.exceptionNow());
    }
    return future.resultNow();
  }
}
