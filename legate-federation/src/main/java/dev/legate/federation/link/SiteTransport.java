package dev.legate.federation.link;

import com.google.protobuf.Message;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.Messages;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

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

  /** The other sites that may call a method. */
  public enum Callers {
    /** None: only nodes of this site. */
    LOCAL_NODES,
    PEERS,
    /** Also a retired site, which may still deliver its last records. */
    PEERS_AND_RETIRED_SITES,
    /** Also a restored peer that has yet to take its new incarnation. */
    PEERS_OF_ANY_INCARNATION
  }

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Links links;
  private final MethodTable methods = new MethodTable();
  private final Map<String, Callers> callersByMethod = new ConcurrentHashMap<>();
  private volatile Consumer<String> deliveryCheck = _ -> {};

  public SiteTransport(LocalSite site, SiteCluster cluster, FederationConfig config, Links links) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.links = links;
    cluster.rpcServer().register(SEND, this::receive);
  }

  public <Q extends Message, R extends Message> void register(
      SiteMethod<Q, R> method, Callers callers, SiteMethod.Handler<Q, R> handler) {
    callersByMethod.put(method.name(), callers);
    methods.register(method, handler);
  }

  /** Lets {@code check} refuse the sender of any method that a retired site may call too. */
  public void setDeliveryCheck(Consumer<String> check) {
    deliveryCheck = check;
  }

  /** Returns a route to the next site towards {@code destination}, or refuses during a cut. */
  public Route openRoute(String destination, long projectId) {
    PeerLink link = links.requireConnected(destination);
    PeerNode node =
        link.selectNode(projectId).orElseThrow(() -> links.refuseDisconnected(destination, ""));
    return new Route(site, link, node, projectId);
  }

  /** Runs the handler of {@code method} on a node of this site that holds the project. */
  public <Q extends Message, R extends Message> R sendToLocalHolder(
      long projectId, SiteMethod<Q, R> method, Q request) {
    SiteResponse response = dispatch(createRequest(site, method, projectId, request));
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
        .setSenderRetired(site.isRetired())
        .build();
  }

  private SiteResponse receive(NodeIdentity caller, SiteRequest request) {
    if (!caller.site().equals(site.name())) {
      requireAuthorized(caller.site(), request);
      return dispatch(request.toBuilder().setSender(caller.site()).build());
    }
    // A response without a node makes the relaying node try the next holder.
    return cluster.isLocal(request.getProjectId())
        ? runHandler(request)
        : SiteResponse.getDefaultInstance();
  }

  private void requireAuthorized(String sender, SiteRequest request) {
    // Only a primary that has lost the retirement in a restore calls a retired site.
    if (site.isRetired()) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%1$s was retired, and %2$s has lost that record; once `legate site list` at %2$s shows every current replica, run `legate site retire %1$s` there again"
              .formatted(site.name(), sender));
    }
    Topology topology = site.loadTopology();
    boolean peer = topology.listPeers().contains(sender) && !request.getSenderRetired();
    boolean current = request.getSenderIncarnation() >= site.getIncarnation(sender);
    Callers callers = callersByMethod.getOrDefault(request.getMethod(), Callers.PEERS);
    boolean authorized =
        switch (callers) {
          case LOCAL_NODES -> false;
          case PEERS -> peer && current;
          case PEERS_AND_RETIRED_SITES -> current && (peer || canRescue(topology, sender));
          case PEERS_OF_ANY_INCARNATION -> peer;
        };
    if (!authorized) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s does not accept %s from incarnation %d of site %s"
              .formatted(site.name(), request.getMethod(), request.getSenderIncarnation(), sender));
    }
    if (callers == Callers.PEERS_AND_RETIRED_SITES) {
      deliveryCheck.accept(sender);
    }
  }

  /** During a recovery, the catalog has a retirement before the projects do. */
  private boolean canRescue(Topology topology, String sender) {
    return topology.isPrimary()
        && topology.listRetiredSites().contains(sender)
        && !site.isRecovering();
  }

  private SiteResponse dispatch(SiteRequest request) {
    if (cluster.isLocal(request.getProjectId())) {
      return runHandler(request);
    }
    for (String holder : cluster.locate(request.getProjectId()).nodes()) {
      try {
        SiteResponse response =
            cluster.getChannel(holder, "federation").call(SEND, request, config.progressTimeout());
        if (!response.getNode().isEmpty()) {
          return response;
        }
      } catch (RpcException e) {
        if (e.isPossiblyDelivered()) {
          throw new OutcomeUnknownException("node %s did not answer".formatted(holder), e);
        }
      }
    }
    throw new RefusedException(
        Code.UNAVAILABLE,
        "no node of %s that holds the project is available".formatted(site.name()));
  }

  private SiteResponse runHandler(SiteRequest request) {
    // Read first: once the handler has run, nothing may throw a refusal.
    int incarnation = site.getIncarnation(site.name());
    return SiteResponse.newBuilder()
        .setIncarnation(incarnation)
        .addAllRetiredSites(site.topology().listRetiredSites())
        .setNode(cluster.locate(request.getProjectId()).nodes().getFirst())
        .setBody(
            methods.dispatch(
                request.getMethod(),
                request.getSender(),
                request.getProjectId(),
                request.getBody()))
        .build();
  }
}
