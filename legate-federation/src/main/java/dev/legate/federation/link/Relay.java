package dev.legate.federation.link;

import dev.legate.cluster.SiteRpc;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.proto.Heartbeat;
import dev.legate.federation.proto.HeartbeatReply;
import dev.legate.federation.proto.RelayRequest;
import dev.legate.federation.proto.RelayResponse;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import java.time.Duration;

/** Another node of this site, through which this node reaches a peer while its own link is down. */
final class Relay {
  static final RpcMethod<RelayRequest, RelayResponse> METHOD =
      RpcMethod.unary(
          "Federation/Relay",
          RelayRequest.getDefaultInstance(),
          RelayResponse.getDefaultInstance());

  private final SiteRpc cluster;
  private final FederationConfig config;
  private final String nodeName;

  Relay(SiteRpc cluster, FederationConfig config, String nodeName) {
    this.cluster = cluster;
    this.config = config;
    this.nodeName = nodeName;
  }

  HeartbeatReply sendHeartbeat(NodeIdentity target, Heartbeat heartbeat) {
    return call(target, RelayRequest.newBuilder().setHeartbeat(heartbeat), config.linkTimeout())
        .getHeartbeat();
  }

  SiteResponse sendRequest(NodeIdentity target, SiteRequest request, boolean bulk) {
    return call(
            target,
            RelayRequest.newBuilder().setRequest(request).setBulk(bulk),
            config.progressTimeout())
        .getResponse();
  }

  private RelayResponse call(NodeIdentity target, RelayRequest.Builder request, Duration timeout) {
    return cluster
        .getChannel(nodeName, request.getBulk() ? "relay-bulk" : "relay")
        .call(METHOD, request.setPeer(target.site()).setNode(target.node()).build(), timeout);
  }
}
