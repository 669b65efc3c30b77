package dev.legate.server.catalog;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CreateFirstAdmin;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.UpdateProject;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Secrets;
import dev.legate.server.auth.TokenScope;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work on the catalog: the first administrator, pending closings and erasure. */
final class CatalogMaintenance implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CatalogMaintenance.class);

  private static final Pattern TOKEN = Pattern.compile("[!-~]{32,}");
  private static final Duration BOOTSTRAP_INTERVAL = Duration.ofMillis(100);
  private static final Duration CLOSING_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_PURGE_INTERVAL = Duration.ofMinutes(10);

  private final Catalog catalog;
  private final SiteCluster cluster;
  private final Federation federation;
  private final ProjectCloser closer;
  private final CatalogConfig config;
  private final Clock clock;
  private final Thread thread;
  private long nextPurgeNanos = System.nanoTime();

  CatalogMaintenance(
      Catalog catalog,
      SiteCluster cluster,
      Federation federation,
      ProjectCloser closer,
      CatalogConfig config,
      Clock clock) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.federation = federation;
    this.closer = closer;
    this.config = config;
    this.clock = clock;
    this.thread =
        Thread.ofVirtual().name("catalog-maintenance").unstarted(this::runUntilInterrupted);
  }

  void start() {
    thread.start();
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
      if (federation.isPrimary() && config.firstAdmin() != null && catalog.view().isEmpty()) {
        createFirstAdmin(config.firstAdmin());
      }
      if (isCoordinator()) {
        closer.resumeClosings();
      }
      if (System.nanoTime() - nextPurgeNanos >= 0) {
        nextPurgeNanos =
            System.nanoTime()
                + Comparators.min(config.deletedProjectRetention(), MAX_PURGE_INTERVAL).toNanos();
        catalog.view().streamDeletedProjects().forEach(this::purgeIfDue);
      }
    } catch (IOException | RuntimeException e) {
      logger.warn("Catalog maintenance failed and will be retried: {}", e.toString());
    }
    return CLOSING_INTERVAL;
  }

  private boolean isCoordinator() {
    return federation.isPrimary() && cluster.isLeader(SiteCluster.METADATA_SHARD_ID);
  }

  /** Only the primary reads a clock, so a disconnected site cannot erase a restored project. */
  private void purgeIfDue(Project project) {
    if (project.getPurged()) {
      eraseData(project.getId());
    } else if (isCoordinator()
        && clock.millis() - project.getUpdatedAtMillis()
            >= config.deletedProjectRetention().toMillis()) {
      UpdateProject.Builder update =
          UpdateProject.newBuilder().setId(project.getId()).setPurge(true);
      catalog.execute(
          Actor.getDefaultInstance(), CatalogCommand.newBuilder().setUpdateProject(update), "");
    }
  }

  private void eraseData(long projectId) {
    Command step = Command.newBuilder().setProjectId(projectId).setPurgeProject(true).build();
    while (cluster.isLeader(cluster.locate(projectId).shardId()) && hasData(projectId)) {
      if (cluster.submit(step).hasRefusal()) {
        return;
      }
    }
  }

  private boolean hasData(long projectId) {
    AtomicBoolean found = new AtomicBoolean();
    try (ProjectHandle handle = cluster.read(projectId)) {
      handle
          .view()
          .tables()
          .reader()
          .scan(
              Table.encodeBound(projectId, 0),
              Table.encodeBound(projectId + 1, 0),
              ScanOrder.ASCENDING,
              (_, _) -> {
                found.set(true);
                return false;
              });
    }
    return found.get();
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
