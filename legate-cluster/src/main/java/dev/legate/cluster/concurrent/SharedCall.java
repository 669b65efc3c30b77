package dev.legate.cluster.concurrent;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share the result of one call. A caller never gets the result of a call
 * that began before it arrived, so the result reflects everything that preceded its arrival.
 */
public final class SharedCall<T> {
  private final Supplier<CompletableFuture<T>> call;
  private final Executor executor;
  private boolean running;
  private @Nullable CompletableFuture<T> next;

  /** Shares {@code call}, which must not block. */
  public SharedCall(Supplier<CompletableFuture<T>> call, Executor executor) {
    this.call = call;
    this.executor = executor;
  }

  /** Starts the call if none is in progress, and otherwise joins the next one. */
  public CompletableFuture<T> startOrJoin() {
    synchronized (this) {
      if (running) {
        if (next == null) {
          next = new CompletableFuture<>();
        }
        return next.copy();
      }
      running = true;
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    startCall(result);
    return result;
  }

  private void startCall(CompletableFuture<T> result) {
    CompletableFuture<T> started =
        CompletableFuture.completedFuture(call).thenCompose(Supplier::get);
    var _ =
        started.whenCompleteAsync(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
              takeNextResult().ifPresent(this::startCall);
            },
            // Continuing on this thread after an immediate result would recurse without a bound.
            started.isDone() ? executor : Runnable::run);
  }

  private synchronized Optional<CompletableFuture<T>> takeNextResult() {
    Optional<CompletableFuture<T>> waiting = Optional.ofNullable(next);
    next = null;
    running = waiting.isPresent();
    return waiting;
  }
}
