package dev.legate.cluster.rpc;

import com.google.protobuf.Message;
import dev.legate.core.RefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Several connections to one node of another site. Each request takes the one with the fewest bytes
 * in transit, so a connection that is slow or has lost a packet gets less of the traffic.
 */
public final class ChannelPool {
  /** A handshake takes three round trips, so it pays only while the open connections are busy. */
  private static final int UNCONNECTED_COST_BYTES = 64 << 10;

  private final List<RpcChannel> channels;

  public ChannelPool(List<RpcChannel> channels) {
    this.channels = List.copyOf(channels);
  }

  /** See {@link RpcChannel#call}. */
  public <Q extends Message, R extends Message> R call(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    return startCall(method, request, timeout).awaitResponse();
  }

  /**
   * Makes one call for each of {@code requests} at the same time, and returns the responses in that
   * order. The first {@link RpcException} or {@link RefusedException} cancels the other calls.
   */
  public <Q extends Message, R extends Message> List<R> callAll(
      RpcMethod<Q, R> method, List<Q> requests, Duration timeout) {
    List<UnaryCall<Q, R>> calls = new ArrayList<>();
    try {
      requests.forEach(request -> calls.add(startCall(method, request, timeout)));
      return calls.stream().map(UnaryCall::awaitResponse).toList();
    } finally {
      calls.forEach(UnaryCall::cancelCall);
    }
  }

  public int size() {
    return channels.size();
  }

  public long getBytesInTransit() {
    return channels.stream().mapToLong(RpcChannel::getBytesInTransit).sum();
  }

  public List<RpcChannel> listOpenChannels() {
    return channels.stream().filter(RpcChannel::isConnected).toList();
  }

  /**
   * Starts to open the first {@code keptCount} connections, at most {@code maxHandshakeCount} at a
   * time, and returns how many are opening. The others open when a request takes them.
   */
  public int openConnections(int keptCount, int maxHandshakeCount) {
    int count = 0;
    for (RpcChannel channel : channels.subList(0, keptCount)) {
      if (count < maxHandshakeCount && !channel.checkConnected()) {
        count++;
      }
    }
    return count;
  }

  /** See {@link RpcChannel#reconnect}. */
  public void reconnect() {
    channels.forEach(RpcChannel::reconnect);
  }

  private <Q extends Message, R extends Message> UnaryCall<Q, R> startCall(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    int byteCount = request.getSerializedSize();
    RpcChannel channel;
    Runnable arrivalListener;
    synchronized (this) {
      channel = Collections.min(channels, Comparator.comparingLong(ChannelPool::computeCost));
      arrivalListener = channel.addBytesInTransit(byteCount);
    }
    return channel.startCall(method, request, timeout, arrivalListener);
  }

  private static long computeCost(RpcChannel channel) {
    return channel.getBytesInTransit() + (channel.isConnected() ? 0 : UNCONNECTED_COST_BYTES);
  }
}
