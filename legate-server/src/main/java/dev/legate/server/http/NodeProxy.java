package dev.legate.server.http;

import com.google.common.collect.ImmutableSortedSet;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import dev.legate.storage.admission.RequestKind;
import dev.legate.storage.io.Spool;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Passes a request for a project to a node that holds it. The request travels over the mutually
 * authenticated RPC port, so nodes need neither each other's HTTP addresses nor their certificates.
 */
final class NodeProxy {
  static final RpcMethod<ProxyRequestPart, ProxyResponsePart> METHOD =
      RpcMethod.streaming(
          "legate.Http/Exchange",
          ProxyRequestPart.getDefaultInstance(),
          ProxyResponsePart.getDefaultInstance());
  static final int CHUNK_BYTES = 64 << 10;

  /** Headers that describe one connection and not the message. */
  static final ImmutableSortedSet<String> CONNECTION_HEADERS =
      ImmutableSortedSet.orderedBy(String.CASE_INSENSITIVE_ORDER)
          .add(
              "Connection",
              "Date",
              "Expect",
              "Host",
              "HTTP2-Settings",
              "Keep-Alive",
              "TE",
              "Transfer-Encoding",
              "Upgrade")
          .build();

  /** Tells a load balancer the project's nodes, the leader of its shard first. */
  private static final String NODES_HEADER = "X-Legate-Nodes";

  private static final Pattern FETCH_TARGET =
      Pattern.compile("/[^/?]++/[^/?]++/(?:info/refs\\?service=)?git-upload-pack");

  private final SiteCluster cluster;
  private final Supplier<Spool> spools;
  private final Duration idleTimeout;
  private final Counter proxiedRequests;
  private final Map<String, ProxyStreamPool> pools = new ConcurrentHashMap<>();

  NodeProxy(
      SiteCluster cluster, Supplier<Spool> spools, Duration idleTimeout, MeterRegistry meters) {
    this.cluster = cluster;
    this.spools = spools;
    this.idleTimeout = idleTimeout;
    proxiedRequests = meters.counter("legate.http.proxied");
  }

  /** Returns whether the path and query {@code target} belong to a Git fetch. */
  static boolean isFetch(String target) {
    return FETCH_TARGET.matcher(target).matches();
  }

  static String formatTarget(HttpServletRequest http) {
    String query = http.getQueryString();
    return query == null ? http.getRequestURI() : http.getRequestURI() + "?" + query;
  }

  /**
   * Has another node serve {@code request} and returns true, unless this node holds the project.
   */
  boolean forwardUnlessLocal(RequestContext request, Route route) throws IOException {
    long projectId = request.access().projectId();
    boolean isFetch =
        isFetch(formatTarget(request.http().req())) && route.client() == Route.Client.GIT;
    // The capabilities of Git's protocol version 2 are constant, so a lag does not delay them.
    boolean readsProject =
        !isFetch || route.isWrite() || !"version=2".equals(request.http().header("Git-Protocol"));
    boolean isPush = route.classifyRequest(request.http().req()) == RequestKind.PUSH;
    boolean followsLagCheck =
        isPush
            && route.isWrite()
            && AdvertisedConnections.takeAdvertisement(request)
            && request.hasSmallBody();
    request.setLagCheckDeferred(followsLagCheck);
    boolean isLocal =
        ((!readsProject || followsLagCheck) && cluster.isLocal(projectId))
            || ProjectHolders.confirmLocal(cluster, projectId, isFetch);
    List<String> readers = isFetch ? cluster.listReadCopyNodes(projectId) : List.of();
    boolean isGit = route.client() == Route.Client.GIT;
    if (isPush || (isGit && !isLocal) || !readers.isEmpty()) {
      addNodesHeader(request, projectId);
    }
    if (isLocal) {
      if (isPush && !route.isWrite()) {
        AdvertisedConnections.recordAdvertisement(request);
      }
      return false;
    }
    proxiedRequests.increment();
    request.task().releaseSlot();
    ProxyExchange exchange =
        new ProxyExchange(
            request, route, projectId, idleTimeout, spools, RpcChannel.SAME_SITE_WINDOW_BYTES);
    ProjectHolders.Forwarder forwarder =
        new ProjectHolders.Forwarder() {
          @Override
          public boolean tryForward(String node) throws IOException {
            return trySend(node, exchange, route);
          }

          @Override
          public boolean hasConsumedRequest() {
            return exchange.hasReadBody() || exchange.isSecondAttempt();
          }

          @Override
          public boolean hasLostAttempt() {
            return exchange.isSecondAttempt();
          }
        };
    // Only fetches avoid the leader: it saves a write one hop, and has the caches of pages warm.
    try (exchange) {
      return ProjectHolders.forwardUnlessLocal(
          cluster,
          request.access(),
          isFetch,
          node -> isGit && !isPush ? getPool(node).getActiveCount() : 0,
          forwarder);
    }
  }

  /** A load balancer sends a project's pushes to the first node of the latest header. */
  private void addNodesHeader(RequestContext request, long projectId) {
    ShardLocation shard = cluster.locate(projectId);
    List<String> readers = cluster.listReadCopyNodes(projectId);
    List<String> nodes = new ArrayList<>(shard.nodes());
    if (shard.sharesPushes()) {
      Collections.shuffle(nodes, ThreadLocalRandom.current());
    }
    nodes.addAll(readers);
    if (shard.sharesPushes() || !readers.isEmpty() || nodes.indexOf(cluster.nodeName()) != 0) {
      request.http().header(NODES_HEADER, String.join(" ", nodes));
    }
  }

  /** Returns false if the request must go to another node. */
  private boolean trySend(String node, ProxyExchange exchange, Route route) throws IOException {
    ProxyStreamPool pool = getPool(node);
    Optional<RpcStream<ProxyRequestPart, ProxyResponsePart>> stream = pool.tryAcquireStream();
    if (stream.isEmpty()) {
      return false;
    }
    try (var _ = new NodeWatchdog(cluster, node, stream.get(), exchange::canFailOver)) {
      return exchange.trySend(stream.get(), () -> cluster.isHealthy(node));
    } catch (RpcException e) {
      if (exchange.canFailOver()) {
        exchange.beginSecondAttempt();
        return false;
      }
      String message = "node %s failed while it served the request".formatted(node);
      throw route.isWrite()
          ? new OutcomeUnknownException("outcome unknown: " + message, e)
          : new RefusedException(Code.UNAVAILABLE, message);
    } finally {
      pool.releaseStream(stream.get(), exchange.isStreamReusable());
    }
  }

  private ProxyStreamPool getPool(String node) {
    return pools.computeIfAbsent(
        node, _ -> new ProxyStreamPool(() -> cluster.getChannel(node, "http")));
  }
}
