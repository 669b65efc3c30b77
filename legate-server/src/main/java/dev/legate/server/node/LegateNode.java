package dev.legate.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.ClusterNode;
import dev.legate.cluster.DataDirectory;
import dev.legate.cluster.MajorityClock;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.federation.FederationNode;
import dev.legate.server.audit.AuditModule;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.cluster.ClusterRoutes;
import dev.legate.server.cluster.LastBackup;
import dev.legate.server.config.NodeConfig;
import dev.legate.server.diff.DiffService;
import dev.legate.server.email.EmailWorker;
import dev.legate.server.gerrit.GerritCommands;
import dev.legate.server.git.GitModule;
import dev.legate.server.http.AccessControl;
import dev.legate.server.http.HttpServer;
import dev.legate.server.http.RefusedKeys;
import dev.legate.server.http.Routes;
import dev.legate.server.lfs.LfsModule;
import dev.legate.server.purge.PurgeList;
import dev.legate.server.repository.RepositoryRoutes;
import dev.legate.server.site.RescueNotices;
import dev.legate.server.site.SiteModule;
import dev.legate.server.ssh.SshModule;
import dev.legate.server.transfer.AllowedObjects;
import dev.legate.server.transfer.TransferRoutes;
import dev.legate.server.webhook.WebhookModule;
import dev.legate.storage.NodeStore;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.io.Disk;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. It creates every module, and closes them in the reverse order. */
public final class LegateNode implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(LegateNode.class);
  private static final Duration DISK_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final NodeConfig config;
  private final Routes routes = new Routes();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private BooleanSupplier needsRestart = () -> false;
  private volatile boolean stopping;

  private LegateNode(NodeConfig config) {
    this.config = config;
  }

  /** Returns once the node listens. It is ready later, when it has caught up with its site. */
  public static LegateNode start(NodeConfig config) throws IOException {
    LegateNode node = new LegateNode(config);
    try {
      node.startModules();
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    logger.info(
        "Node {} listens on {}:{}", config.node(), config.http().host(), config.http().port());
    return node;
  }

  /** Blocks until a disk fault has ended and has left the database read-only. */
  public void waitUntilRestartIsNeeded() throws InterruptedException {
    do {
      Thread.sleep(DISK_CHECK_INTERVAL);
    } while (!needsRestart.getAsBoolean());
    logger.warn("Node {} restarts to reopen its database after a disk fault", config.node());
  }

  public Routes routes() {
    return routes;
  }

  @Override
  public synchronized void close() {
    stopping = true;
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        logger.warn("A module failed to stop", e);
      }
    }
  }

  private void startModules() throws IOException {
    Clock clock = Clock.systemUTC();
    Scheduler scheduler = closeOnStop(Scheduler.withSystemClock());
    PrometheusMeterRegistry meters = createMeterRegistry();
    Admission admission = new Admission(config.git().toAdmissionConfig(), meters);
    NodeStore store =
        closeOnStop(
            DataDirectory.openStore(
                config.toNodeSettings(), config.storage(), admission, scheduler, meters));
    needsRestart = store::needsReopening;
    ClusterNode cluster =
        closeOnStop(
            ClusterNode.open(config.toNodeSettings(), config.cluster(), store, scheduler, meters));
    // A primary's configuration need not name the replicas that were added later.
    if (!cluster.witness().isConfigured() && cluster.staleCatalog().state().getSitesCount() > 1) {
      throw new IOException(
          "Site %s has peers, and so needs cluster.witnessDirectory".formatted(config.site()));
    }
    FederationNode federation =
        closeOnStop(
            new FederationNode(
                config.federation(),
                cluster,
                scheduler,
                admission,
                meters,
                new MajorityClock(clock, cluster::getMajorityTime, cluster::getMajorityUpperBound)
                    .withZone(clock.getZone())));

    CatalogModule catalog =
        closeOnStop(
            new CatalogModule(config.catalog(), cluster, federation, scheduler, meters, clock));
    PurgeList purges = new PurgeList(catalog.catalog());
    store.setPurgeList(purges::listIds);
    AllowedObjects allowedObjects = new AllowedObjects(catalog.catalog());
    store.addAllowList(allowedObjects::isAllowed);
    RescueNotices rescueNotices = new RescueNotices(catalog.catalog(), catalog.authorizer());
    DiffService diffs = new DiffService();
    ReviewModule reviews =
        closeOnStop(
            new ReviewModule(
                config.dataDirectory(),
                cluster,
                federation,
                config.federation(),
                catalog,
                diffs,
                admission,
                scheduler,
                clock,
                meters));
    GitModule git =
        new GitModule(
            config.git(),
            cluster,
            federation,
            catalog.catalog(),
            reviews.services().uploads(),
            rescueNotices,
            catalog.defaultBranches(),
            admission,
            meters);
    WebhookModule webhooks =
        closeOnStop(
            new WebhookModule(
                config.catalog(),
                cluster,
                federation,
                catalog.catalog(),
                reviews.webhookEvents(),
                scheduler,
                admission,
                meters,
                clock));
    AuditModule audit =
        closeOnStop(
            new AuditModule(
                cluster,
                federation,
                catalog.catalog(),
                scheduler,
                config.cluster().recordRetention(),
                admission,
                clock,
                meters));
    Optional<EmailWorker> email =
        Optional.ofNullable(config.email())
            .map(settings ->
                closeOnStop(
                    new EmailWorker(
                        settings,
                        config.formatBaseUrl(),
                        cluster,
                        federation,
                        catalog,
                        admission,
                        scheduler,
                        meters,
                        clock)));
    WebModule web = closeOnStop(new WebModule(cluster, federation, diffs, scheduler, clock));

    BooleanSupplier readiness =
        () -> !stopping && cluster.isReady() && !cluster.isAvoided() && federation.isReadable();
    new HealthRoutes(readiness, cluster.witness()::getDiskStatus, meters).register(routes);
    git.registerRoutes(routes);
    LfsModule lfs = new LfsModule(store, cluster, federation, catalog, meters, clock);
    lfs.registerRoutes(routes);
    new TransferRoutes(cluster, federation, catalog.catalog(), purges, clock).register(routes);
    allowedObjects.register(routes);

    Disk proxyDisk =
        new Disk(
            config.dataDirectory().resolve("proxy"),
            config.storage().minimumFreeBytes(),
            admission);
    // A node without an SSH port still answers for the projects that it holds.
    GerritCommands gerrit =
        new GerritCommands(
            cluster,
            federation,
            catalog,
            reviews.services(),
            reviews.mergeChecker(),
            reviews.merges(),
            reviews.search(),
            admission,
            config.formatBaseUrl());
    Optional<SshModule> ssh =
        Optional.ofNullable(config.ssh())
            .map(settings ->
                closeOnStop(
                    new SshModule(
                        settings,
                        config.formatBaseUrl(),
                        cluster,
                        federation,
                        proxyDisk::newFileSpool,
                        admission,
                        catalog,
                        git,
                        lfs.tickets(),
                        gerrit,
                        meters)));
    ssh.ifPresent(module -> module.registerRoutes(routes));
    new ClusterRoutes(
            cluster, federation::requireComplete, () -> ssh.ifPresent(SshModule::ensureHostKey))
        .register(routes);
    LastBackup.registerGauge(cluster, meters);
    catalog.registerRoutes(routes);
    RepositoryRoutes.register(routes, cluster, federation, catalog, diffs, lfs.service());
    webhooks.registerRoutes(routes);
    audit.registerRoutes(routes);
    reviews.registerRoutes(routes);
    web.registerRoutes(routes, catalog, reviews, webhooks.service(), audit.log(), rescueNotices);
    new SiteModule(cluster, federation, catalog.catalog(), rescueNotices).registerRoutes(routes);

    AccessControl accessControl =
        new AccessControl(catalog.authenticator(), catalog.authorizer(), catalog.sessions());
    // It stops after the HTTP server, or a load balancer would end the last requests.
    Optional<HealthListener> health =
        Optional.ofNullable(config.http().healthPort())
            .map(port -> closeOnStop(new HealthListener(config.http().host(), port, readiness)));
    HttpServer http =
        closeOnStop(
            new HttpServer(
                config.http(),
                config::formatSshBaseUrl,
                routes,
                accessControl,
                new RefusedKeys(cluster, federation),
                cluster,
                federation,
                proxyDisk::newFileSpool,
                admission,
                scheduler,
                meters));
    AtomicBoolean listening = new AtomicBoolean();
    cluster.deferLeadershipUntil(listening::get);
    cluster.start();
    federation.start();
    catalog.start();
    reviews.start();
    web.start();
    email.ifPresent(EmailWorker::start);
    if (ssh.isPresent()) {
      ssh.get().start();
    }
    http.start();
    if (health.isPresent()) {
      health.get().start();
    }
    listening.set(true);
    resources.push(() -> drain(cluster, http));
  }

  /** Hands over leadership, and serves on until load balancers have seen {@code /readyz} fail. */
  private void drain(ClusterNode cluster, HttpServer http) {
    logger.info("Node {} is stopping", config.node());
    http.startDraining();
    cluster.drain();
    Uninterruptibles.sleepUninterruptibly(config.http().drainDelay());
  }

  private PrometheusMeterRegistry createMeterRegistry() throws IOException {
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new JvmMemoryMetrics().bindTo(meters);
    closeOnStop(new JvmGcMetrics()).bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
    new FileDescriptorMetrics().bindTo(meters);
    new UptimeMetrics().bindTo(meters);
    long expirySeconds =
        TlsFiles.inDirectory(config.certificateDirectory()).readExpiry().getEpochSecond();
    Gauge.builder("legate.certificate.expiry.timestamp.seconds", () -> expirySeconds)
        .register(meters);
    return meters;
  }

  private <T extends AutoCloseable> T closeOnStop(T resource) {
    resources.push(resource);
    return resource;
  }
}
