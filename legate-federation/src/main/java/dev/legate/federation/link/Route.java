package dev.legate.federation.link;

import com.google.protobuf.Message;
import dev.legate.core.Messages;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import dev.legate.federation.site.LocalSite;
import java.util.function.Supplier;

/**
 * Sends one project's requests to one node of a peer, so that a record finds the files that were
 * sent before it. Methods throw {@code RpcException} or the handler's {@code RefusedException}.
 */
public final class Route {
  /** Larger files would delay the requests that share the live connections. */
  private static final int MAX_PRIORITY_BYTES = 4 << 20;

  private final LocalSite site;
  private final PeerLink link;
  private final PeerNode node;
  private final long projectId;
  private final Traffic bulkTraffic;

  Route(LocalSite site, PeerLink link, PeerNode node, long projectId, Traffic bulkTraffic) {
    this.bulkTraffic = bulkTraffic;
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

  /**
   * Returns a route for {@code byteCount} bulk bytes that a user waits for. A few pass a backlog.
   */
  public Route withPriority(long byteCount) {
    return new Route(
        site, link, node, projectId, byteCount <= MAX_PRIORITY_BYTES ? Traffic.LIVE : Traffic.BULK);
  }

  /** Returns a route whose bulk requests, which must be idempotent, outlast a short cut. */
  public Route inBackground() {
    return new Route(site, link, node, projectId, Traffic.BACKGROUND);
  }

  /** Sends a request whose latency matters. */
  public <Q extends Message, R extends Message> R send(SiteMethod<Q, R> method, Q request) {
    return exchange(method, () -> request, Traffic.LIVE);
  }

  /** Sends a request whose throughput matters. */
  public <Q extends Message, R extends Message> R sendBulk(SiteMethod<Q, R> method, Q request) {
    return sendBulkLazily(method, () -> request);
  }

  /** Calls {@code request} for each attempt, so that the heap need not hold the bytes in flight. */
  public <Q extends Message, R extends Message> R sendBulkLazily(
      SiteMethod<Q, R> method, Supplier<Q> request) {
    return exchange(method, request, bulkTraffic);
  }

  private <Q extends Message, R extends Message> R exchange(
      SiteMethod<Q, R> method, Supplier<Q> request, Traffic traffic) {
    Supplier<SiteRequest> envelope =
        () ->
            SiteTransport.createRequest(site, method, projectId, request.get()).toBuilder()
                .setReceiverIncarnation(site.getIncarnation(link.peer()))
                .build();
    SiteResponse response = node.sendRequest(envelope, traffic);
    link.setPreferredNode(projectId, response.getNode());
    return Messages.parse(method.responseParser(), response.getBody());
  }
}
