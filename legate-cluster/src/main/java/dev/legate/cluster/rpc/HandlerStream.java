package dev.legate.cluster.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;

/** The server's end of a call. */
final class HandlerStream<Q, R> extends BlockingStream<R, Q> {
  private final ServerCall<Q, R> call;
  private boolean headersSent;
  private boolean closed;

  HandlerStream(ServerCall<Q, R> call, String callerNode) {
    super(call.getMethodDescriptor().getFullMethodName() + " from " + callerNode);
    this.call = call;
  }

  ServerCall.Listener<Q> start() {
    call.request(PREFETCH_COUNT);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Q message) {
        onReceived(message);
      }

      @Override
      public void onHalfClose() {
        onInputEnded();
      }

      @Override
      public void onReady() {
        onWritable();
      }

      @Override
      public void onCancel() {
        onFailed(toException(Status.CANCELLED.withDescription("cancelled by the caller"), true));
      }
    };
  }

  @Override
  boolean isWritable() {
    return call.isReady();
  }

  @Override
  void writeMessage(R message) {
    sendHeaders();
    call.sendMessage(message);
  }

  void sendHeaders() {
    if (!headersSent) {
      headersSent = true;
      call.sendHeaders(new Metadata());
    }
  }

  @Override
  void requestMessage() {
    call.request(1);
  }

  @Override
  void endOutput() {
    abortCall(Status.OK, new Metadata());
    onCompleted();
  }

  @Override
  void abortCall(Status status, Metadata trailers) {
    if (!closed) {
      closed = true;
      call.close(status, trailers);
    }
  }
}
