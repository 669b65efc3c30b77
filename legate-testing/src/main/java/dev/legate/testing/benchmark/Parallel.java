package dev.legate.testing.benchmark;

import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Speeds up the untimed set-up and verification of a benchmark. */
public final class Parallel {
  private static final int THREAD_COUNT = 16;

  @FunctionalInterface
  public interface Task<T> {
    T run(int index) throws IOException;
  }

  private Parallel() {}

  /** Returns the results of {@code task} for the indexes from 0 to {@code count - 1}. */
  @CanIgnoreReturnValue
  public static <T> List<T> map(int count, Task<T> task) {
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<T>> futures =
          IntStream.range(0, count)
              .mapToObj(index -> executor.submit(() -> task.run(index)))
              .toList();
      try {
        return futures.stream().map(Futures::getUnchecked).toList();
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
