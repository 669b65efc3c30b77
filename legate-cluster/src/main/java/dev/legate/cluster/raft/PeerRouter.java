package dev.legate.cluster.raft;

import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.proto.RelayedRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Calls a node directly, or through a peer while only that peer reaches it. */
final class PeerRouter {
  private final PeerClient client;
  private final HealthMonitor health;

  PeerRouter(PeerClient client, HealthMonitor health) {
    this.client = client;
    this.health = health;
  }

  /** Like {@link PeerClient#startCall}. The result also fails when its route is found to be cut. */
  CompletableFuture<byte[]> startCall(
      String node, PeerRequest request, Duration timeout, BooleanSupplier abandoned) {
    Optional<String> relay = health.findRelay(node);
    if (relay.isEmpty()) {
      return client.startCall(
          node,
          request,
          timeout,
          () -> abandoned.getAsBoolean() || health.findRelay(node).isPresent());
    }
    RelayedRequest relayed =
        RelayedRequest.newBuilder()
            .setDestination(node)
            .setOperation(request.operation().getCode())
            .setContent(request.content())
            .build();
    return client.startCall(
        relay.get(),
        new PeerRequest(PeerRequest.Operation.RELAY, request.groupId(), relayed.toByteString()),
        timeout,
        () -> abandoned.getAsBoolean() || !health.isConnected(relay.get()));
  }

  /** Serves a request of the operation {@code RELAY}. It takes no further hop. */
  CompletableFuture<byte[]> relayRequest(PeerRequest request) throws IOException {
    RelayedRequest relayed = RelayedRequest.parseFrom(request.content());
    return client.startCall(
        relayed.getDestination(),
        new PeerRequest(
            PeerRequest.Operation.fromCode(relayed.getOperation()),
            request.groupId(),
            relayed.getContent()),
        ConsensusNode.CALL_TIMEOUT,
        () -> !health.isConnected(relayed.getDestination()));
  }
}
