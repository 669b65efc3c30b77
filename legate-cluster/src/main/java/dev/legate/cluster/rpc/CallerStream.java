package dev.legate.cluster.rpc;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;

/** The client's end of a call. */
final class CallerStream<Q, R> extends BlockingStream<Q, R> {
  private final ClientCall<Q, R> call;
  private final DeliveryTracer tracer = new DeliveryTracer();
  private boolean outputEnded;

  CallerStream(Channel channel, MethodDescriptor<Q, R> method, String node) {
    super(method.getFullMethodName() + " at " + node);
    call = channel.newCall(method, CallOptions.DEFAULT.withStreamTracerFactory(tracer));
  }

  void start() {
    call.start(new CallListener(), new Metadata());
    call.request(PREFETCH_COUNT);
  }

  @Override
  boolean isWritable() {
    return call.isReady();
  }

  @Override
  void writeMessage(Q message) {
    call.sendMessage(message);
  }

  @Override
  void requestMessage() {
    call.request(1);
  }

  @Override
  void endOutput() {
    if (!outputEnded) {
      outputEnded = true;
      call.halfClose();
    }
  }

  @Override
  void abortCall(Status status, Metadata trailers) {
    outputEnded = true;
    call.cancel(status.getDescription(), status.getCause());
  }

  private final class CallListener extends ClientCall.Listener<R> {
    @Override
    public void onMessage(R message) {
      onReceived(message);
    }

    @Override
    public void onReady() {
      onWritable();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      Refusal refusal = trailers.get(REFUSAL_TRAILER);
      if (status.isOk()) {
        onCompleted();
      } else if (refusal != null) {
        onFailed(new RefusedException(refusal));
      } else {
        onFailed(toException(status, tracer.hasReachedTransport()));
      }
    }
  }
}
