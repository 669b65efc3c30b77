package dev.legate.server.catalog;

import com.google.common.collect.Comparators;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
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
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work on the catalog: the first administrator and erasure. */
final class CatalogMaintenance implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CatalogMaintenance.class);

  private static final Pattern TOKEN = Pattern.compile("[!-~]{32,}");
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_PURGE_INTERVAL = Duration.ofMinutes(10);

  private final Catalog catalog;
  private final SiteCluster cluster;
  private final Federation federation;
  private final CatalogConfig config;

  private final PeriodicTask task;
  private Deadline nextPurge = Deadline.after(Duration.ZERO);
  private boolean hasFirstAdmin;

  CatalogMaintenance(
      Catalog catalog,
      SiteCluster cluster,
      Federation federation,
      CatalogConfig config,
      Scheduler scheduler) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.federation = federation;
    this.config = config;

    this.task = scheduler.createWorker("catalog-maintenance", INTERVAL, this::runOnce);
  }

  void start() {
    cluster.addCatalogListener(task::signal);
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  /** Returns whether this node is not ready yet. */
  private boolean runOnce() throws IOException {
    if (!cluster.isReady() || !cluster.catalog().exists()) {
      return true;
    }
    if (!hasFirstAdmin && federation.isPrimary() && config.firstAdmin() != null) {
      if (catalog.view().isEmpty()) {
        createFirstAdmin(config.firstAdmin());
      }
      hasFirstAdmin = true;
    }
    if (isCoordinator() && catalog.view().hasProvisionalCredentials()) {
      catalog.execute(
          Actor.getDefaultInstance(), CatalogCommand.newBuilder().setAdoptCredentials(true), "");
    }
    if (nextPurge.isExpired()) {
      nextPurge =
          Deadline.after(Comparators.min(config.deletedProjectRetention(), MAX_PURGE_INTERVAL));
      catalog.view().streamDeletedProjects().forEach(this::purgeIfDue);
    }
    return false;
  }

  private boolean isCoordinator() {
    return federation.isPrimary() && cluster.isLeader(SiteCluster.METADATA_SHARD_ID);
  }

  /** Only the primary reads a clock, so a disconnected site cannot erase a restored project. */
  private void purgeIfDue(Project project) {
    if (project.getPurged()) {
      eraseData(project.getId());
    } else if (isCoordinator()
        && cluster.getRetentionTime(config.deletedProjectRetention()).toEpochMilli()
                - project.getUpdatedAtMillis()
            >= config.deletedProjectRetention().toMillis()) {
      UpdateProject.Builder update =
          UpdateProject.newBuilder().setId(project.getId()).setPurge(true);
      catalog.execute(
          Actor.getDefaultInstance(), CatalogCommand.newBuilder().setUpdateProject(update), "");
    }
  }

  private void eraseData(long projectId) {
    Command step =
        Command.newBuilder()
            .setProjectId(projectId)
            .setCatalogVersion(catalog.view().getVersion())
            .setPurgeProject(true)
            .build();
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
