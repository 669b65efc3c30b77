package dev.legate.server.site;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.FederationNode;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.Routes;

/** Wires the routes that show and change the state between sites. */
public final class SiteModule {
  static final String API_PATH = "/api/legate/v1";
  static final String PROJECT_PATH = API_PATH + "/repos/{owner}/{repo}";

  private final SiteCluster cluster;
  private final FederationNode federation;
  private final Catalog catalog;
  private final RescueNotices rescueNotices;

  public SiteModule(
      SiteCluster cluster,
      FederationNode federation,
      Catalog catalog,
      RescueNotices rescueNotices) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.rescueNotices = rescueNotices;
  }

  public void registerRoutes(Routes routes) {
    new SiteRoutes(cluster, federation, catalog).register(routes);
    new ReplicationRoutes(cluster, federation).register(routes);
    new RescueNoticeRoutes(rescueNotices).register(routes);
    new UnappliedEditRoutes(catalog).register(routes);
    new LeaseRoutes(cluster, federation).register(routes);
    new LeaseDefaultRoutes(federation.leaseDefaults(), catalog).register(routes);
  }
}
