package dev.legate.testing.benchmark.federation;

import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Open loops that run side by side until the phase ends, and the latencies that they measure. */
final class Phase {
  /** An operation that times only a part of itself. */
  @FunctionalInterface
  interface Probe {
    void run(Latencies latencies) throws IOException;
  }

  private final Map<String, Latencies> latenciesByName = new LinkedHashMap<>();
  private final List<Consumer<Future<?>>> loops = new ArrayList<>();

  void addOperation(String name, double ratePerSecond, Latencies.Operation operation) {
    if (ratePerSecond == 0) {
      return;
    }
    Latencies total = getLatencies(name);
    loops.add(end -> total.addAll(OpenLoop.runWhile(ratePerSecond, _ -> !end.isDone(), operation)));
  }

  void addProbe(String name, double ratePerSecond, Probe probe) {
    if (ratePerSecond == 0) {
      return;
    }
    Latencies total = getLatencies(name);
    loops.add(end -> {
      if (OpenLoop.runWhile(ratePerSecond, _ -> !end.isDone(), () -> probe.run(total))
              .getFailureCount()
          > 0) {
        total.recordFailure("the untimed part of the probe failed");
      }
    });
  }

  void runFor(Duration duration) {
    runUntil(
        new CompletableFuture<>()
            .completeOnTimeout(duration, duration.toNanos(), TimeUnit.NANOSECONDS));
  }

  /** Adds to the latencies of earlier runs. */
  void runUntil(Future<?> end) {
    CompletableFuture.allOf(
            loops.stream()
                .map(loop ->
                    CompletableFuture.runAsync(() -> loop.accept(end), Thread.ofPlatform()::start))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  Map<String, Latencies> latenciesByName() {
    return latenciesByName;
  }

  private Latencies getLatencies(String name) {
    return latenciesByName.computeIfAbsent(name, _ -> new Latencies());
  }
}
