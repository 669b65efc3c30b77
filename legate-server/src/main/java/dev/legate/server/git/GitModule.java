package dev.legate.server.git;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.DefaultBranches;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewUploads;
import dev.legate.server.site.RescueNotices;
import dev.legate.storage.admission.Admission;
import io.micrometer.core.instrument.MeterRegistry;

/** Wires pushes and fetches, which share their ref listings. */
public final class GitModule {

  private final PushService pushes;
  private final FetchService fetches;
  private final Federation federation;

  public GitModule(
      GitConfig config,
      SiteCluster cluster,
      Federation federation,
      Catalog catalog,
      ReviewUploads uploads,
      RescueNotices rescueNotices,
      DefaultBranches defaultBranches,
      Admission admission,
      MeterRegistry meters) {
    this.federation = federation;
    RefListingCache listings = new RefListingCache(config.cacheBytes() / 2);
    ResponseCache responses = new ResponseCache(config.cacheBytes() / 2, meters);

    pushes =
        new PushService(
            cluster,
            federation,
            catalog,
            uploads,
            rescueNotices,
            defaultBranches,
            new PushAdvertiser(cluster, listings),
            admission,
            meters);
    fetches = new FetchService(cluster, federation, listings, responses, admission);
  }

  public PushService pushes() {
    return pushes;
  }

  public FetchService fetches() {
    return fetches;
  }

  public void registerRoutes(Routes routes) {

    new SmartHttpRoutes(pushes, fetches, federation).register(routes.forGit());
  }
}
