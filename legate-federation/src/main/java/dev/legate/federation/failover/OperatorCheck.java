package dev.legate.federation.failover;

import com.google.protobuf.BoolValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.site.LocalSite;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the operator of a site whose catalog may be outdated against the sites that it reaches,
 * including those that the operator names as lost.
 */
final class OperatorCheck {
  private static final Logger logger = LoggerFactory.getLogger(OperatorCheck.class);
  private static final SiteMethod<Actor, BoolValue> IS_REVOKED =
      new SiteMethod<>("IsOperatorRevoked", Actor.parser(), BoolValue.parser());

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Links links;
  private final SiteTransport transport;

  OperatorCheck(LocalSite site, SiteCluster cluster, Links links, SiteTransport transport) {
    this.site = site;
    this.cluster = cluster;
    this.links = links;
    this.transport = transport;
    transport.register(
        IS_REVOKED, Callers.ANY_SITE, (caller, _, actor) -> BoolValue.of(isRevoked(caller, actor)));
  }

  /** Refuses if a connected site with a current catalog no longer accepts {@code actor}. */
  void requireUnrevoked(Actor actor) {
    if (actor.getUserId() == 0) {
      // The caller has authenticated with a node's key.
      return;
    }
    Actor.Builder request = actor.toBuilder();
    request.getAuthorizationBuilder().setCatalogVersion(site.catalog().getVersion());
    Actor versioned = request.build();
    Set<String> otherSites = new TreeSet<>(site.topology().listActiveSites());
    otherSites.addAll(site.topology().listRetiredSites());
    otherSites.addAll(links.listUnknownReplicas());
    otherSites.remove(site.name());
    Parallel.computeAll(otherSites, name -> isRevokedAt(name, versioned))
        .forEach((name, revoked) -> {
          if (revoked) {
            throw new RefusedException(
                Code.FORBIDDEN,
                "%s does not accept this credential of %s as an administrator's; use another, or run `legate node recover-admin --promote` on a node of %s"
                    .formatted(name, actor.getLogin(), site.name()));
          }
        });
  }

  private boolean isRevokedAt(String name, Actor actor) {
    if (links.findDirect(name).filter(PeerLink::isConnected).isEmpty()) {
      return false;
    }
    try {
      return transport.openDirectRoute(name).send(IS_REVOKED, actor).getValue();
    } catch (RefusedException | RpcException e) {
      logger.warn("{} did not check the credential of {}", name, actor.getLogin(), e);
      return false;
    }
  }

  /** A catalog that is older than the caller's may only lack the credential. */
  private boolean isRevoked(String caller, Actor actor) {
    if (!site.syncReport(caller).getAdmitted()) {
      return false;
    }
    CatalogView catalog = new CatalogView(cluster.syncCatalog());
    return catalog.getVersion() >= actor.getAuthorization().getCatalogVersion()
        && new Authorizations(catalog).isRevoked(actor);
  }
}
