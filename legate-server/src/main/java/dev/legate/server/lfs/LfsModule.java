package dev.legate.server.lfs;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.http.Routes;
import dev.legate.storage.NodeStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;

/** Wires Git LFS into a node. */
public final class LfsModule {
  private final LfsService service;
  private final LfsTickets tickets;
  private final LockRoutes lockRoutes;

  public LfsModule(
      NodeStore store,
      SiteCluster cluster,
      Federation federation,
      CatalogModule catalog,
      MeterRegistry meters,
      Clock clock) {
    service = new LfsService(cluster, federation, store, store.config().maxPackBytes(), meters);
    lockRoutes = new LockRoutes(cluster, federation);
    tickets = new LfsTickets(catalog.catalog(), catalog.authenticator(), clock);
  }

  public LfsService service() {
    return service;
  }

  public LfsTickets tickets() {
    return tickets;
  }

  public void registerRoutes(Routes routes) {
    Routes lfsRoutes =
        routes.forGit(LfsRoutes::renderError).withCredentialScheme(tickets::authenticate);
    new LfsRoutes(service).register(lfsRoutes);
    lockRoutes.register(lfsRoutes);
  }
}
