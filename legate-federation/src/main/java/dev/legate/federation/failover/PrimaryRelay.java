package dev.legate.federation.failover;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import com.google.protobuf.Message;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.federation.write.SiteCalls;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a rejoining site pass users' requests to the primary, for projects that it lacks. */
public final class PrimaryRelay {
  /** Takes the sender's incarnation. */
  private static final SiteMethod<Int32Value, BoolValue> IS_ADMITTED =
      new SiteMethod<>("IsAdmitted", Int32Value.parser(), BoolValue.parser());

  private static final Logger logger = LoggerFactory.getLogger(PrimaryRelay.class);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Links links;
  private final SiteTransport transport;
  private final SiteCalls calls;
  private final Counter relayedRequests;

  public PrimaryRelay(
      LocalSite site,
      SiteCluster cluster,
      Links links,
      SiteTransport transport,
      SiteCalls calls,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.links = links;
    this.transport = transport;
    this.calls = calls;
    relayedRequests = meters.counter("legate.rejoin.relayed");
    transport.register(
        IS_ADMITTED,
        Callers.PEERS,
        (sender, projectId, incarnation) ->
            BoolValue.of(isAdmitted(projectId, sender, incarnation.getValue())));
  }

  /** Opens {@code method} on a node of the primary, or refuses with the reason for users. */
  public <Q extends Message, R extends Message> RpcStream<Q, R> openStream(
      long projectId, RpcMethod<Q, R> method) {
    Topology topology = site.topology();
    if (topology.isPrimary()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s is becoming the primary, and is still collecting this project from the other sites; try again"
              .formatted(site.name()));
    }
    RpcChannel channel =
        links
            .findDirect(topology.getPrimary())
            .filter(PeerLink::awaitConnected)
            .flatMap(link -> link.findRelayChannel(projectId))
            .orElseThrow(() -> refuseDisconnected(topology.getPrimary()));
    relayedRequests.increment();
    return channel.openStream(method);
  }

  /** Refuses unless this site is the primary, and {@code caller} a node of one of its replicas. */
  public void requireReplica(NodeIdentity caller) {
    Topology topology = site.loadTopology();
    if (!topology.isPrimary() || !topology.listPeers().contains(caller.site())) {
      throw new RefusedException(
          Code.UNAVAILABLE, "%s is not the primary of %s".formatted(site.name(), caller.site()));
    }
  }

  /**
   * Runs before a client gets the end of the primary's response. If this site was admitted
   * meanwhile, it serves that client's next request itself, and must have all that the client saw.
   */
  public void catchUpIfAdmitted(long projectId) {
    String primary = site.topology().getPrimary();
    try {
      Int32Value incarnation = Int32Value.of(site.getIncarnation(site.name()));
      if (transport.openRoute(primary, projectId).send(IS_ADMITTED, incarnation).getValue()) {
        calls.receiveRecords(primary, projectId);
      }
    } catch (RefusedException | RpcException | OutcomeUnknownException e) {
      // Hiding the result of a write would be worse than a read that lags behind it.
      logger.info(
          "Project {} may lag behind a response of {}: {}", projectId, primary, e.toString());
    }
  }

  private boolean isAdmitted(long projectId, String sender, int incarnation) {
    return cluster.read(
        projectId,
        view ->
            view.findSite(sender)
                .filter(member -> !member.getRetired() && member.getIncarnation() == incarnation)
                .isPresent());
  }

  private RefusedException refuseDisconnected(String primary) {
    Refusal refusal = links.refuseDisconnected(primary, "").getRefusal();
    return new RefusedException(
        refusal.toBuilder()
            .setMessage(
                "%s is rejoining and has yet to receive this data, and %s"
                    .formatted(site.name(), refusal.getMessage()))
            .build());
  }
}
