package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.StringValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.LogState.Erasure;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.RelayOutcome;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.federation.write.SiteCalls;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica pass users' requests to the primary, for the projects that it does not store, has
 * yet to receive, or may only read. See journal/relayed-requests.md.
 */
public final class PrimaryRelay {
  /** Takes the name of a site. */
  private static final SiteMethod<StringValue, BoolValue> IS_SERVED_AT =
      new SiteMethod<>("IsServedAt", StringValue.parser(), BoolValue.parser());

  private static final SiteMethod<Empty, BoolValue> IS_ERASED =
      new SiteMethod<>("IsErased", Empty.parser(), BoolValue.parser());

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
        IS_SERVED_AT,
        Callers.LOCAL_NODES,
        (_, projectId, name) -> BoolValue.of(isServedAt(projectId, name.getValue())));
    transport.register(
        IS_ERASED, Callers.LOCAL_NODES, (_, projectId, _) -> BoolValue.of(isErased(projectId)));
  }

  /**
   * Opens {@code method} on a node of the primary, or refuses with the reason for users.
   *
   * @param isTransfer keeps a request that can be large from delaying pages and API calls
   */
  public <Q extends Message, R extends Message> RpcStream<Q, R> openStream(
      long projectId, RpcMethod<Q, R> method, boolean isTransfer) {
    Topology topology = site.topology();
    if (topology.isPrimary()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s is becoming the primary, and is still collecting this project from the other sites; try again"
              .formatted(site.name()));
    }
    // A rejoin can end during the wait for the link.
    String reason = describeReason(projectId);
    RpcChannel channel =
        links
            .findDirect(topology.getPrimary())
            .filter(PeerLink::awaitConnected)
            .flatMap(link -> link.findRelayChannel(projectId, isTransfer))
            .orElseThrow(() -> refuseDisconnected(reason));
    relayedRequests.increment();
    return channel.openStream(method);
  }

  /**
   * Begins a request of {@code replica} at the primary, and refuses at any other site.
   *
   * @return the step that must run before the end of the response is sent
   */
  public Supplier<RelayOutcome> beginRequest(String replica, long projectId) {
    Topology topology = site.loadTopology();
    if (!topology.isPrimary() || !topology.listPeers().contains(replica)) {
      throw new RefusedException(
          Code.UNAVAILABLE, "%s is not the primary of %s".formatted(site.name(), replica));
    }
    if (topology.switchoverUnfinished()) {
      // The client's previous request may have run at the former primary.
      calls.receiveRecords(topology.term().getFormerSite(), projectId);
    }
    long catalogVersion = site.catalog().getVersion();
    return () -> {
      try {
        return finishRequest(replica, projectId)
            .setCatalogChanged(site.catalog().getVersion() != catalogVersion)
            .build();
      } catch (RefusedException e) {
        throw new OutcomeUnknownException(
            "outcome unknown: the project became unavailable after the request", e);
      }
    };
  }

  private RelayOutcome.Builder finishRequest(String replica, long projectId) {
    Topology topology = site.loadTopology();
    if (!topology.isPrimary()) {
      // The client's next request runs at the new primary.
      calls.synchronize(topology.getPrimary(), projectId);
    }
    return RelayOutcome.newBuilder()
        .setProjectServed(
            transport
                .sendToLocalHolder(projectId, IS_SERVED_AT, StringValue.of(replica))
                .getValue());
  }

  /**
   * Runs before a client gets the end of the primary's response. If this site serves that client's
   * next request itself, it must have all that the client saw.
   *
   * @param isWrite makes a failure an unknown outcome instead of a refusal
   */
  public void catchUp(long projectId, RelayOutcome outcome, boolean isWrite) {
    String primary = site.topology().getPrimary();
    try {
      if (outcome.getProjectServed()) {
        receiveUnlessErased(primary, projectId);
      }
      if (outcome.getCatalogChanged() && isWrite) {
        calls.receiveRecords(primary, CATALOG_ID);
      }
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.debug("Project {} lags behind a response of {}", projectId, primary, e);
      String message =
          "%s served the request, but its result has not reached %s"
              .formatted(primary, site.name());
      throw isWrite
          ? new OutcomeUnknownException("outcome unknown: " + message, e)
          : new RefusedException(Code.UNAVAILABLE, message);
    }
  }

  /**
   * An erased copy is served again only under a new membership, whose records follow the response.
   * Until then the client's requests are relayed.
   */
  private void receiveUnlessErased(String primary, long projectId) {
    // The primary has served this request, so an erasure cannot falsify its response.
    cluster.setErasureGuard(projectId, false);
    try {
      calls.receiveRecords(primary, projectId);
    } catch (RefusedException | OutcomeUnknownException e) {
      if (!transport
          .sendToLocalHolder(projectId, IS_ERASED, Empty.getDefaultInstance())
          .getValue()) {
        throw e;
      }
    }
  }

  /**
   * Returns whether a copy that may have orphans has applied {@code requestId}, of which the
   * primary would then know nothing. It runs on a node that holds the project.
   */
  public boolean mayBeOrphan(long projectId, String requestId) {
    int incarnation = site.identity().getFirstIncarnation();
    return cluster.read(
        projectId,
        view -> !view.log().isAdopted(incarnation) && view.requests().hasEffect(requestId));
  }

  /** Returns whether {@code member} of the catalog may have orphans that await their rescue. */
  public boolean awaitsRescue(SiteState member) {
    // The catalog admits a site before its projects are rescued.
    return member.getRetired()
        || site.findReport(member.getName())
            .map(SiteReport::getState)
            .filter(
                state -> state == SiteReport.State.DETACHED || state == SiteReport.State.REJOINING)
            .isPresent();
  }

  /** Returns the refusal of a request that has had no effect, because the link is down. */
  public RefusedException refuseDisconnected(long projectId) {
    return refuseDisconnected(describeReason(projectId));
  }

  private RefusedException refuseDisconnected(String reason) {
    Refusal refusal = links.refuseDisconnected(site.topology().getPrimary(), "").getRefusal();
    return new RefusedException(
        refusal.toBuilder()
            .setMessage("%s, and %s".formatted(reason, refusal.getMessage()))
            .build());
  }

  /** Returns why this site passes on a request for the project. */
  public String describeReason(long projectId) {
    String name =
        site.catalog().findProject(projectId).map(CatalogNames::formatFullName).orElse("this data");
    SubscriptionMode mode = site.getSubscriptionMode(site.name(), projectId);
    if (mode == SubscriptionMode.UNSUBSCRIBED) {
      return "%s does not store %s".formatted(site.name(), name);
    }
    if (site.getRole().state() == SiteReport.State.REJOINING) {
      return "%s is rejoining and has yet to receive %s".formatted(site.name(), name);
    }
    return mode == SubscriptionMode.READ_ONLY
        ? "%s has only a read-only subscription to %s".formatted(site.name(), name)
        : "%s has yet to receive %s".formatted(site.name(), name);
  }

  private boolean isErased(long projectId) {
    return cluster.read(projectId, view -> view.log().state().getErasure() != Erasure.NOT_ERASED);
  }

  /** A row of an earlier incarnation describes a copy that the site no longer serves. */
  private boolean isServedAt(long projectId, String replica) {
    int incarnation = site.loadTopology().getIncarnation(replica);
    return cluster.read(
        projectId,
        view ->
            view.isServedAt(replica)
                && view.findSite(replica).orElseThrow().getIncarnation() == incarnation);
  }
}
