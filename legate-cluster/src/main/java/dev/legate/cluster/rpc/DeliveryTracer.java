package dev.legate.cluster.rpc;

import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;

/** Notices when a call gets a transport stream. Until then, no byte of it has left this node. */
final class DeliveryTracer extends ClientStreamTracer.Factory {
  private volatile boolean reachedTransport;

  boolean hasReachedTransport() {
    return reachedTransport;
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    return new ClientStreamTracer() {
      @Override
      public void streamCreated(Attributes transportAttributes, Metadata streamHeaders) {
        reachedTransport = true;
      }
    };
  }
}
