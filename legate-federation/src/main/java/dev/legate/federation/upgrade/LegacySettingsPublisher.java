package dev.legate.federation.upgrade;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;

/**
 * Replicates the settings that earlier formats stored locally, so that a restore can recover them.
 */
final class LegacySettingsPublisher {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(20);
  private static final String HOOK_PREFIX = "webhook/";

  /** The setting that says that this site has replicated all the hooks that it stored locally. */
  private static final String HOOKS_PUBLISHED_KEY = "legacy_webhooks/" + CATALOG_ID;

  private final LocalSite site;
  private final SiteLog log;
  private boolean finished;

  LegacySettingsPublisher(LocalSite site, SiteLog log) {
    this.site = site;
    this.log = log;
  }

  void start(Scheduler scheduler) {
    PeriodicTask worker =
        scheduler.createWorker(
            "publish-legacy-settings",
            MIN_INTERVAL,
            () -> {
              publishSettings();
              return false;
            });
    log.addCatalogListener(worker::signal);
    worker.start();
  }

  /**
   * Deletes the local hooks that a restore brought back, if the recovered settings are complete
   * without them. Format 3 kept no record of a deletion.
   */
  private void deleteObsoleteHooks() {
    ProjectView catalog = log.syncCatalog();
    if (new SiteSettings(catalog).find(HOOKS_PUBLISHED_KEY).isPresent()) {
      for (String key : catalog.local().list(HOOK_PREFIX).keySet()) {
        site.writeLocal(CATALOG_ID, LocalEntries.deleteKey(key).toBuilder());
      }
    }
  }

  private void publishSettings() {
    if (finished || !site.isCoordinator() || !site.hasCurrentDisks() || !site.isReadable()) {
      return;
    }
    // This cannot wait for the projects of a rejoin, whose events the hooks would get.
    deleteObsoleteHooks();
    if (!site.isSettled() || !log.catalog().exists()) {
      return;
    }
    SiteSettings settings = new SiteSettings(log.syncCatalog());
    for (String prefix : List.of(HOOK_PREFIX, "suspension/")) {
      log.catalog()
          .local()
          .list(prefix)
          .forEach((key, value) -> {
            // A later change or deletion overrides the local entry.
            if (settings.find(key).filter(value::equals).isPresent()) {
              publishSetting(key, value, value);
            }
            site.writeLocal(CATALOG_ID, LocalEntries.deleteKey(key).toBuilder());
          });
    }
    markHooksPublished();
    for (String peer : site.loadTopology().listPeers()) {
      String key = Links.formatAddressesSetting(peer);
      log.catalog()
          .local()
          .find(Links.ADDRESSES_PREFIX + peer)
          .filter(addresses -> !addresses.isEmpty() && settings.find(key).isEmpty())
          .ifPresent(addresses -> publishSetting(key, ByteString.EMPTY, addresses));
    }
    finished = true;
  }

  /**
   * Writes nothing unless a hook was deleted without a record, which leaves its ID without a row.
   */
  private void markHooksPublished() {
    ProjectView catalog = log.syncCatalog();
    SiteSettings settings = new SiteSettings(catalog);
    long rowCount =
        settings.listOwnRows().stream().filter(row -> row.getKey().startsWith(HOOK_PREFIX)).count();
    if (LocalEntries.readCounter(catalog.local(), SiteSettings.HOOK_COUNTER_KEY) > rowCount
        && settings.find(HOOKS_PUBLISHED_KEY).isEmpty()) {
      publishSetting(HOOKS_PUBLISHED_KEY, ByteString.EMPTY, ByteString.copyFromUtf8("published"));
    }
  }

  private void publishSetting(String key, ByteString expectedValue, ByteString value) {
    site.requireWritable();
    RefusedException.requireAccepted(
        log.submit(
            site.newCommand(CATALOG_ID)
                .setWriteSetting(LocalEntries.putValue(key, value).setExpectedValue(expectedValue))
                .build()));
  }
}
