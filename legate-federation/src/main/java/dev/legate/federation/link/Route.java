package dev.legate.federation.link;

import com.google.protobuf.Message;
import dev.legate.core.Messages;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import dev.legate.federation.site.LocalSite;

/**
 * Sends one project's requests to one node of a peer, so that a record finds the files that were
 * sent before it. Methods throw {@code RpcException} or the handler's {@code RefusedException}.
 */
public final class Route {
  /** Larger requests would delay the small ones that share the live connection. */
  private static final int MAX_LIVE_REQUEST_BYTES = 64 << 10;

  private final LocalSite site;
  private final PeerLink link;
  private final PeerNode node;
  private final long projectId;

  Route(LocalSite site, PeerLink link, PeerNode node, long projectId) {
    this.site = site;
    this.link = link;
    this.node = node;
    this.projectId = projectId;
  }

  public PeerLink link() {
    return link;
  }

  public long projectId() {
    return projectId;
  }

  /** Sends a request whose latency matters. */
  public <Q extends Message, R extends Message> R send(SiteMethod<Q, R> method, Q request) {
    return exchange(method, request, request.getSerializedSize() > MAX_LIVE_REQUEST_BYTES);
  }

  /** Sends a request over the next of the bulk connections. */
  public <Q extends Message, R extends Message> R sendBulk(SiteMethod<Q, R> method, Q request) {
    return exchange(method, request, true);
  }

  private <Q extends Message, R extends Message> R exchange(
      SiteMethod<Q, R> method, Q request, boolean bulk) {

    SiteRequest envelope =
        SiteTransport.createRequest(site, method, projectId, request).toBuilder()
            .setReceiverIncarnation(site.getIncarnation(link.peer()))
            .build();
    SiteResponse response = node.sendRequest(envelope, bulk);
    link.setPreferredNode(projectId, response.getNode());
    return Messages.parse(method.responseParser(), response.getBody());
  }
}
