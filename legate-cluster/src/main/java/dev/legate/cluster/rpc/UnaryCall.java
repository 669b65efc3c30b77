package dev.legate.cluster.rpc;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a unary call. It wakes its caller once, and gRPC's deadline ends the wait.
 */
final class UnaryCall<Q, R> extends ClientCall.Listener<R> {
  private final ClientCall<Q, R> call;
  private final MethodDescriptor<Q, R> method;
  private final String node;
  private final DeliveryTracer tracer = new DeliveryTracer();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicBoolean arrived = new AtomicBoolean();
  private final Runnable arrivalListener;
  private @Nullable R response;
  private @Nullable Refusal refusal;
  private Status status = Status.UNKNOWN;

  /** Runs {@code arrivalListener} once, when the server has the request or the call has ended. */
  UnaryCall(
      Channel channel,
      MethodDescriptor<Q, R> method,
      Duration timeout,
      String node,
      Runnable arrivalListener) {
    this.arrivalListener = arrivalListener;
    this.method = method;
    this.node = node;
    call =
        channel.newCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(timeout).withStreamTracerFactory(tracer));
  }

  void sendRequest(Q request) {
    call.start(this, new Metadata());
    // The second message would be the end of the stream.
    call.request(2);
    call.sendMessage(request);
    call.halfClose();
  }

  void cancelCall() {
    if (closed.getCount() > 0) {
      call.cancel("no longer needed", null);
    }
  }

  R awaitResponse() {
    try {
      closed.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      call.cancel("interrupted", e);
      throw createException(Status.CANCELLED.withDescription("interrupted").withCause(e), true);
    }
    if (refusal != null) {
      throw new RefusedException(refusal);
    } else if (!status.isOk()) {
      throw createException(status, tracer.hasReachedTransport());
    } else if (response == null) {
      throw createException(Status.INTERNAL.withDescription("expected one response"), true);
    }
    return response;
  }

  @Override
  public void onHeaders(Metadata headers) {
    reportArrival();
  }

  @Override
  public void onMessage(R message) {
    response = message;
  }

  @Override
  public void onClose(Status finalStatus, Metadata trailers) {
    status = finalStatus;
    reportArrival();
    try {
      refusal = trailers.get(BlockingStream.REFUSAL_TRAILER);
    } finally {
      closed.countDown();
    }
  }

  private void reportArrival() {
    if (!arrived.getAndSet(true)) {
      arrivalListener.run();
    }
  }

  private RpcException createException(Status cause, boolean possiblyDelivered) {
    return RpcException.of(method.getFullMethodName() + " at " + node, cause, possiblyDelivered);
  }
}
