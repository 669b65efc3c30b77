package dev.legate.server.repository;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.diff.DiffService;
import dev.legate.server.http.Routes;
import dev.legate.server.lfs.LfsService;
import dev.legate.server.review.ReviewStore;

/** Registers the routes of this package. */
public final class RepositoryRoutes {
  private RepositoryRoutes() {}

  public static void register(
      Routes routes,
      SiteCluster cluster,
      Federation federation,
      CatalogModule catalog,
      DiffService diffs,
      LfsService lfs) {
    RepositoryRequest.Opener opener = new RepositoryRequest.Opener(federation, new BrowseService());
    RefWriter writer = new RefWriter(federation, catalog.catalog());
    new BranchRoutes(
            catalog.protection(),
            catalog.catalog(),
            new BranchService(federation, catalog.catalog()))
        .register(routes, opener);
    new RefRoutes(writer).register(routes, opener);
    new CommitRoutes(diffs).register(routes, opener);
    ArchiveRoutes.register(routes, opener);
    ReviewStore store = new ReviewStore(cluster, federation);
    new ReleaseRoutes(store, new ReleaseService(federation, catalog.catalog(), store))
        .register(routes, opener);
    new AssetRoutes(store, lfs).register(routes, opener);
    ContentRoutes.register(routes, opener);
    new FileWriteRoutes(writer, opener).register(routes);
  }
}
