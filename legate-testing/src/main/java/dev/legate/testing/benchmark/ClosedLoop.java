package dev.legate.testing.benchmark;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Repeats an operation from a fixed number of clients, each as fast as the server answers. */
public final class ClosedLoop {
  private ClosedLoop() {}

  public static CompletableFuture<Latencies> start(
      int clientCount, BooleanSupplier condition, Latencies.Operation operation) {
    Latencies latencies = new Latencies();
    Runnable client =
        () -> {
          while (condition.getAsBoolean()) {
            latencies.measure(operation);
          }
        };
    return CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(client, Thread.ofPlatform()::start))
                .limit(clientCount)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> latencies);
  }
}
