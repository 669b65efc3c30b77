package dev.legate.federation.link;

import com.google.common.collect.Iterables;
import com.google.protobuf.Message;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.ServedCall;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.Messages;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Delivers a request to a node that holds its project. Sites place projects independently, so the
 * first request may reach any node, which relays it inside its site and names the project's leader.
 */
public final class SiteTransport {
  static final RpcMethod<SiteRequest, SiteResponse> SEND =
      RpcMethod.unary(
              "Federation/Send",
              SiteRequest.getDefaultInstance(),
              SiteResponse.getDefaultInstance())
          .allowOtherSites();

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** The other sites that may call a method. */
  public enum Callers {
    /** None: only nodes of this site. */
    LOCAL_NODES,
    /** The current incarnations of the sites that this site exchanges records with. */
    PEERS,
    /** Any site with a certificate, in any state of this site. The handler decides. */
    ANY_SITE
  }

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Links links;
  private final Fragments fragments;
  private final MethodTable methods = new MethodTable();
  private final Map<String, Callers> callersByMethod = new ConcurrentHashMap<>();

  public SiteTransport(LocalSite site, SiteCluster cluster, FederationConfig config, Links links) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.links = links;
    this.fragments = new Fragments(config.progressTimeout());
    cluster.rpcServer().register(SEND, this::receive);
  }

  public <Q extends Message, R extends Message> void register(
      SiteMethod<Q, R> method, Callers callers, SiteMethod.Handler<Q, R> handler) {
    callersByMethod.put(method.name(), callers);
    methods.register(method, handler);
  }

  /** Returns a route to the next site towards {@code destination}, or refuses during a cut. */
  public Route openRoute(String destination, long projectId) {
    return openRoute(links.requireConnected(destination), destination, projectId);
  }

  /** Like {@link #openRoute}, but never through the primary, and also to a sealed site. */
  public Route openDirectRoute(String destination) {
    return openRoute(links.requireDirect(destination), destination, ProjectView.CATALOG_ID);
  }

  private Route openRoute(PeerLink link, String destination, long projectId) {
    PeerNode node =
        link.selectNode(projectId).orElseThrow(() -> links.refuseDisconnected(destination, ""));
    return new Route(site, link, node, projectId, Traffic.BULK);
  }

  /** Runs the handler of {@code method} on a node of this site that holds the project. */
  public <Q extends Message, R extends Message> R sendToLocalHolder(
      long projectId, SiteMethod<Q, R> method, Q request) {
    SiteResponse response = dispatch(createRequest(site, method, projectId, request));
    return Messages.parse(method.responseParser(), response.getBody());
  }

  /** Like {@link #sendToLocalHolder}, on the shard's leader if it is known and reachable. */
  public <Q extends Message, R extends Message> R sendToLocalLeader(
      long projectId, SiteMethod<Q, R> method, Q request) {
    SiteRequest message = createRequest(site, method, projectId, request);
    SiteResponse response =
        cluster.isLeader(cluster.locate(projectId).shardId())
            ? runHandler(message)
            : sendToHolder(message);
    return Messages.parse(method.responseParser(), response.getBody());
  }

  static SiteRequest createRequest(
      LocalSite site, SiteMethod<?, ?> method, long projectId, Message request) {
    return SiteRequest.newBuilder()
        .setMethod(method.name())
        .setProjectId(projectId)
        .setBody(request.toByteString())
        .setSender(site.name())
        .setSenderIncarnation(site.getIncarnation(site.name()))
        .build();
  }

  private SiteResponse receive(NodeIdentity caller, SiteRequest request) {
    if (!caller.site().equals(site.name())) {
      return fragments
          .joinRequest(caller, request)
          .map(whole -> serveOtherSite(caller.site(), whole))
          .orElse(SiteResponse.getDefaultInstance());
    }
    // A response without a node makes the relaying node try the next holder.
    return cluster.isLocal(request.getProjectId())
        ? runHandler(request)
        : SiteResponse.getDefaultInstance();
  }

  private SiteResponse serveOtherSite(String sender, SiteRequest request) {
    requireAuthorized(sender, request);
    SiteRequest authorized = request.toBuilder().setSender(sender).build();
    return cluster.isLocal(request.getProjectId())
        ? runHandler(authorized)
        : ServedCall.relayCalls(() -> sendToHolder(authorized));
  }

  private void requireAuthorized(String sender, SiteRequest request) {
    Callers callers = callersByMethod.getOrDefault(request.getMethod(), Callers.PEERS);
    if (callers == Callers.ANY_SITE) {
      return;
    }
    if (callers == Callers.LOCAL_NODES || !isCurrentPeer(sender, request)) {
      // This node's catalog may lack the commit that has just made the sender a peer.
      cluster.syncCatalog();
    }
    if (callers == Callers.LOCAL_NODES || !isCurrentPeer(sender, request)) {
      // One of two current sites has yet to learn of a switchover, so the sender tries again.
      boolean current =
          callers == Callers.PEERS
              && site.topology().listActiveSites().contains(sender)
              && hasCurrentIncarnations(sender, request);
      throw new RefusedException(
          current ? Code.UNAVAILABLE : Code.FORBIDDEN,
          "incarnation %d of %s does not accept %s from incarnation %d of site %s"
              .formatted(
                  site.getIncarnation(site.name()),
                  site.name(),
                  request.getMethod(),
                  request.getSenderIncarnation(),
                  sender));
    }
    if (!site.hasCurrentDisks()) {
      site.requireWritable();
    }
  }

  private boolean isCurrentPeer(String sender, SiteRequest request) {
    SiteIdentity identity = site.identity();
    // A candidate's catalog lists a lost site as active until the seal, and must take no orphans.
    if (identity.getPromotion().getLostSitesList().contains(sender)
        && cluster.catalog().getTerm().getIncarnation() != identity.getIncarnation()) {
      return false;
    }
    if (identity.getPromotion().getSourcesList().contains(sender)) {
      return true;
    }
    return site.loadTopology().listPeers().contains(sender)
        && hasCurrentIncarnations(sender, request);
  }

  private boolean hasCurrentIncarnations(String sender, SiteRequest request) {
    return request.getSenderIncarnation() >= site.topology().getIncarnation(sender)
        && request.getReceiverIncarnation() <= site.identity().getIncarnation();
  }

  private SiteResponse dispatch(SiteRequest request) {
    long projectId = request.getProjectId();
    if (cluster.isLocal(projectId)) {
      return runHandler(request);
    }
    // A paused node counts as healthy for a moment, and a request to it can go to no other.
    Iterable<String> responsive =
        Iterables.filter(
            cluster.locate(projectId).nodes(),
            holder -> cluster.getChannel(holder, "federation").probeServer(PROBE_TIMEOUT));
    return trySend(request, responsive).orElseGet(() -> sendToHolder(request));
  }

  private SiteResponse sendToHolder(SiteRequest request) {
    return trySend(request, cluster.locate(request.getProjectId()).nodes())
        .orElseThrow(() ->
            new RefusedException(
                Code.UNAVAILABLE,
                "no node of %s that holds the project is available".formatted(site.name())));
  }

  /** Returns empty if none of {@code holders} has run the request. */
  private Optional<SiteResponse> trySend(SiteRequest request, Iterable<String> holders) {
    for (String holder : holders) {
      try {
        SiteResponse response =
            cluster.getChannel(holder, "federation").call(SEND, request, config.progressTimeout());
        if (!response.getNode().isEmpty()) {
          return Optional.of(response);
        }
      } catch (RpcException e) {
        if (e.isPossiblyDelivered()) {
          throw new OutcomeUnknownException("node %s did not answer".formatted(holder), e);
        }
      }
    }
    return Optional.empty();
  }

  private SiteResponse runHandler(SiteRequest request) {
    return SiteResponse.newBuilder()
        .setNode(
            cluster.locate(request.getProjectId()).nodes().stream()
                .findFirst()
                .orElse(cluster.nodeName()))
        .setBody(
            methods.dispatch(
                request.getMethod(),
                request.getSender(),
                request.getProjectId(),
                request.getBody()))
        .build();
  }
}
