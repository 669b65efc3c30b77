package dev.legate.cluster.rpc;

import static java.util.Objects.requireNonNull;

import dev.legate.core.proto.Refusal;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Adapts the callbacks and flow control of a gRPC call to blocking operations. */
abstract class BlockingStream<S, R> implements RpcStream<S, R> {
  static final Metadata.Key<Refusal> REFUSAL_TRAILER =
      ProtoUtils.keyForProto(Refusal.getDefaultInstance());

  /** Messages decoded ahead of {@link #receive}. */
  static final int PREFETCH_COUNT = 2;

  private final String description;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Queue<R> received = new ArrayDeque<>();
  // gRPC calls are not thread-safe. Callbacks never take this monitor, so they never wait for it.
  private final Object callMonitor = new Object();
  private boolean inputEnded;
  private boolean completed;
  private @Nullable RuntimeException failure;

  BlockingStream(String description) {
    this.description = description;
  }

  abstract boolean isWritable();

  abstract void writeMessage(S message);

  abstract void requestMessage();

  abstract void endOutput();

  abstract void abortCall(Status status, Metadata trailers);

  @Override
  public final void send(S message, Duration timeout) {
    waitUntil(() -> failure != null || completed || isWritable(), timeout);
    lock.lock();
    try {
      if (failure != null) {
        throw failure;
      }
      if (completed) {
        throw new RpcException(description + " has already completed", true, null);
      }
    } finally {
      lock.unlock();
    }
    synchronized (callMonitor) {
      try {
        writeMessage(message);
      } catch (IllegalStateException | StatusRuntimeException e) {
        throw new RpcException(description + " was closed during a send", true, e);
      }
    }
  }

  @Override
  public final @Nullable R receive(Duration timeout) {
    waitUntil(this::hasInput, timeout);
    R message;
    lock.lock();
    try {
      message = received.poll();
      if (message == null && !inputEnded) {
        throw requireNonNull(failure);
      }
    } finally {
      lock.unlock();
    }
    if (message != null) {
      requestMessage();
    }
    return message;
  }

  @Override
  public final boolean awaitInput(Duration timeout) {
    return tryWaitUntil(this::hasInput, timeout);
  }

  @Override
  public final void finishSending() {
    synchronized (callMonitor) {
      endOutput();
    }
  }

  @Override
  public final void close() {
    abort(Status.CANCELLED.withDescription("closed"), new Metadata());
  }

  final void abort(Status status, Metadata trailers) {
    update(() -> {
      if (failure == null && !completed) {
        failure = toException(status, true);
      }
    });
    synchronized (callMonitor) {
      abortCall(status, trailers);
    }
  }

  final void onReceived(R message) {
    update(() -> received.add(message));
  }

  final void onWritable() {
    update(() -> {});
  }

  final void onInputEnded() {
    update(() -> inputEnded = true);
  }

  final void onCompleted() {
    update(() -> {
      inputEnded = true;
      completed = true;
    });
  }

  final void onFailed(RuntimeException cause) {
    update(() -> failure = Objects.requireNonNullElse(failure, cause));
  }

  final RpcException toException(Status status, boolean possiblyDelivered) {
    return RpcException.of(description, status, possiblyDelivered);
  }

  private void update(Runnable change) {
    lock.lock();
    try {
      change.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private boolean hasInput() {
    return !received.isEmpty() || inputEnded || failure != null;
  }

  /** Returns once {@code condition} holds, or after aborting the call. */
  private void waitUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryWaitUntil(condition, timeout)) {
      abort(Status.DEADLINE_EXCEEDED.withDescription("no progress for " + timeout), new Metadata());
    }
  }

  /** Returns false after {@code timeout}. An interrupt aborts the call. */
  private boolean tryWaitUntil(BooleanSupplier condition, Duration timeout) {
    InterruptedException interrupt;
    lock.lock();
    try {
      long remainingNanos = timeout.toNanos();
      while (!condition.getAsBoolean()) {
        if (remainingNanos <= 0) {
          return false;
        }
        remainingNanos = changed.awaitNanos(remainingNanos);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      interrupt = e;
    } finally {
      lock.unlock();
    }
    abort(Status.CANCELLED.withDescription("interrupted").withCause(interrupt), new Metadata());
    return true;
  }
}
