package dev.legate.server.webhook;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.CatalogConfig;
import dev.legate.server.http.Routes;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.time.Duration;
import java.util.List;

/** Wires webhooks. Create it before the cluster starts, so that it sees every election. */
public final class WebhookModule implements AutoCloseable {
  private final WebhookSender sender;
  private final WebhookDispatcher dispatcher;
  private final WebhookService service;
  private final PeriodicTask hookCheck;
  private long checkedSettingsVersion;

  public WebhookModule(
      CatalogConfig config,
      SiteCluster cluster,
      Federation federation,
      Catalog catalog,
      WebhookEvent.Source reviewEvents,
      Scheduler scheduler,
      Admission admission,
      MeterRegistry meters,
      Clock clock) {
    AllowList allowList = new AllowList(config.webhookAllowList());
    FailureIsolator isolator = new FailureIsolator("webhooks", meters);
    HookStore hooks = new HookStore(cluster, catalog);
    EventEnqueuer enqueuer =
        new EventEnqueuer(
            cluster,
            federation,
            catalog,
            hooks,
            List.of(new RefEvents(), reviewEvents),
            isolator,
            clock);
    HookSecrets secrets = new HookSecrets(catalog, cluster.witness());
    sender =
        new WebhookSender(
            allowList,
            secrets,
            meters,
            clock,
            () -> cluster.getRetentionTime(RetryPolicy.MAX_DELIVERY_AGE));
    dispatcher =
        new WebhookDispatcher(
            cluster, catalog, hooks, enqueuer, sender, isolator, admission, clock);
    service =
        new WebhookService(
            cluster,
            federation,
            catalog,
            hooks,
            secrets,
            allowList,
            enqueuer,
            dispatcher,
            new QueueUpdater(cluster, catalog),
            clock);
    federation.setErasureHold(new PendingEvents(catalog, hooks, clock)::findWaitReason);
    federation.setInheritedEntries(DeliveryQueue::listInheritedEntries);
    hookCheck =
        scheduler.repeat(
            "webhook-check", Duration.ofSeconds(1), () -> checkHooks(cluster, federation, catalog));
  }

  public WebhookService service() {
    return service;
  }

  public void registerRoutes(Routes routes) {
    new WebhookRoutes(service).register(routes);
  }

  @Override
  public void close() {
    hookCheck.close();
    dispatcher.close();
    sender.close();
  }

  private void checkHooks(SiteCluster cluster, Federation federation, Catalog catalog) {
    if (!cluster.isReady()
        || !cluster.isLeader(SiteCluster.METADATA_SHARD_ID)
        || !federation.isReadable()) {
      return;
    }
    long version = catalog.settings().getVersion();
    if (version != checkedSettingsVersion) {
      service.deactivateRevokedHooks();
      if (service.encryptSecrets()) {
        checkedSettingsVersion = version;
      }
    }
  }
}
