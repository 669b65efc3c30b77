package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.BoolValue;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.SiteCalls;

/** Checks an authorization against the primary's catalog, without waiting for its stream. */
public final class PrimaryAuthorizer {
  private static final SiteMethod<Actor, BoolValue> IS_REVOKED =
      new SiteMethod<>("IsRevoked", Actor.parser(), BoolValue.parser());

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteTransport transport;
  private final SiteCalls calls;

  public PrimaryAuthorizer(
      LocalSite site, SiteLog cluster, SiteTransport transport, SiteCalls calls) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.calls = calls;
    transport.register(
        IS_REVOKED,
        SiteTransport.Callers.PEERS,
        (_, _, actor) -> {
          boolean revoked = isRevokedLocally(actor);
          if (revoked) {
            // A recovering primary may only lack the credential.
            site.requireReadable();
          }
          return BoolValue.of(revoked);
        });
  }

  /** See {@link dev.legate.federation.Federation#isRevokedAtPrimary}. */
  public boolean isRevoked(Actor actor) {
    String primary = site.topology().getPrimary();
    if (!site.topology().isPrimary()) {
      try {
        return transport.openRoute(primary, CATALOG_ID).send(IS_REVOKED, actor).getValue();
      } catch (RefusedException | RpcException e) {
        if (e instanceof RefusedException refused && refused.getCode() != Code.UNAVAILABLE) {
          throw e;
        }
        // The node has failed, or runs a release without the method.
        calls.receiveRecords(primary, CATALOG_ID);
      }
    }
    return isRevokedLocally(actor);
  }

  private boolean isRevokedLocally(Actor actor) {
    return new Authorizations(new CatalogView(cluster.syncCatalog())).isRevoked(actor);
  }
}
