package dev.legate.server.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CreateFirstAdmin;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Secrets;
import dev.legate.server.auth.TokenScope;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The primary's background work on the catalog: the first administrator and pending closings. */
final class CatalogMaintenance implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CatalogMaintenance.class);

  private static final Pattern TOKEN = Pattern.compile("[!-~]{32,}");
  private static final Duration BOOTSTRAP_INTERVAL = Duration.ofMillis(100);
  private static final Duration CLOSING_INTERVAL = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final SiteCluster cluster;
  private final Federation federation;
  private final ProjectCloser closer;
  private final CatalogConfig config;
  private final Thread thread;

  CatalogMaintenance(
      Catalog catalog,
      SiteCluster cluster,
      Federation federation,
      ProjectCloser closer,
      CatalogConfig config) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.federation = federation;
    this.closer = closer;
    this.config = config;
    this.thread =
        Thread.ofVirtual().name("catalog-maintenance").unstarted(this::runUntilInterrupted);
  }

  void start() {
    if (federation.isPrimary()) {
      thread.start();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, CLOSING_INTERVAL);
  }

  private void runUntilInterrupted() {
    try {
      while (true) {
        Thread.sleep(runOnce());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the delay until the next run. */
  private Duration runOnce() {
    try {
      if (!cluster.isReady() || !cluster.catalog().exists()) {
        return BOOTSTRAP_INTERVAL;
      }
      if (config.firstAdmin() != null && catalog.view().isEmpty()) {
        createFirstAdmin(config.firstAdmin());
      }
      if (cluster.isLeader(SiteCluster.METADATA_SHARD_ID)) {
        closer.resumeClosings();
      }
    } catch (IOException | RuntimeException e) {
      logger.warn("Catalog maintenance failed and will be retried: {}", e.toString());
    }
    return CLOSING_INTERVAL;
  }

  /** The file is read only while the catalog is empty, so operators can delete it afterwards. */
  private void createFirstAdmin(CatalogConfig.FirstAdmin admin) throws IOException {
    String secret = Secrets.readSecret(admin.tokenFile());
    if (!TOKEN.matcher(secret).matches()) {
      throw new IOException(
          "catalog.firstAdmin.tokenFile must contain at least 32 printable ASCII characters: "
              + admin.tokenFile());
    }
    CreateFirstAdmin.Builder command =
        CreateFirstAdmin.newBuilder()
            .setLogin(admin.login())
            .setToken(
                AccessToken.newBuilder()
                    .setHash(Secrets.hashSecret(secret))
                    .setNote("First administrator")
                    .addScopes(TokenScope.SITE_ADMIN.toString()));
    // Every node of the primary may get here; the shared request ID makes them all succeed.
    catalog.execute(
        Actor.getDefaultInstance(),
        CatalogCommand.newBuilder().setCreateFirstAdmin(command),
        "create-first-admin");
    logger.info("Created the first administrator: login={}", admin.login());
  }
}
