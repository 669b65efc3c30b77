package dev.legate.cluster.concurrent;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share the result of one call. A caller never gets the result of a call
 * that began before it arrived, so the result reflects everything that preceded its arrival.
 */
public final class SharedCall<T> {
  private final Supplier<T> call;
  private final Executor executor;
  private boolean running;
  private @Nullable CompletableFuture<T> next;

  public SharedCall(Supplier<T> call, Executor executor) {
    this.call = call;
    this.executor = executor;
  }

  /** Runs the call on this thread if none is in progress, and otherwise joins the next one. */
  public CompletableFuture<T> runOrJoin() {
    return executeOrJoin(Runnable::run);
  }

  /** Like {@link #runOrJoin}, but never blocks. */
  public CompletableFuture<T> startOrJoin() {
    return executeOrJoin(executor);
  }

  private CompletableFuture<T> executeOrJoin(Executor firstExecutor) {
    synchronized (this) {
      if (running) {
        if (next == null) {
          next = new CompletableFuture<>();
        }
        return next;
      }
      running = true;
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    firstExecutor.execute(() -> runCall(result));
    return result;
  }

  private void runCall(CompletableFuture<T> result) {
    try {
      result.complete(call.get());
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    } finally {
      startNextCall();
    }
  }

  private synchronized void startNextCall() {
    CompletableFuture<T> waiting = next;
    next = null;
    running = waiting != null;
    if (waiting != null) {
      executor.execute(() -> runCall(waiting));
    }
  }
}
