package dev.legate.server.ssh;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.gerrit.GerritCommands;
import dev.legate.server.git.GitModule;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Routes;
import dev.legate.server.lfs.LfsTickets;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.io.Spool;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.security.KeyPair;
import java.util.function.Supplier;

/** Wires Git over SSH into a node. */
public final class SshModule implements AutoCloseable {
  private final Supplier<KeyPair> hostKey;
  private final SshListener listener;

  /**
   * Registers the module's RPC method; {@link #start} opens the port.
   *
   * @param baseUrl the site's HTTP URL, for links and LFS transfers
   */
  public SshModule(
      SshConfig config,
      String baseUrl,
      SiteCluster cluster,
      Federation federation,
      Supplier<Spool> spools,
      Admission admission,
      CatalogModule catalog,
      GitModule git,
      LfsTickets tickets,
      GerritCommands gerrit,
      MeterRegistry meters) {
    hostKey = HostKey.memoize(catalog.catalog());
    var sessions =
        new GitSessions(
            cluster,
            federation,
            spools,
            admission,
            catalog,
            git,
            baseUrl,
            config.formatBaseUrl(URI.create(baseUrl).getHost()),
            config.idleTimeout());
    listener =
        new SshListener(
            config,
            hostKey,
            catalog.authenticator()::authenticateSshKey,
            new SshCommands(sessions, catalog, tickets, gerrit, baseUrl),
            meters);
  }

  public void registerRoutes(Routes routes) {
    routes.get(
        "/api/legate/v1/ssh-host-key",
        AccessRule.AUTHENTICATED,
        request -> request.respond(HostKey.describe(hostKey.get().getPublic())));
  }

  /** Generates and stores the site's host key, unless it exists. */
  public void ensureHostKey() {
    var _ = hostKey.get();
  }

  public void start() throws IOException {
    listener.start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
