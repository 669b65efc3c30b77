package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;

/**
 * Replicates the settings that earlier formats stored locally, so that a restore can recover them.
 */
final class LegacySettingsPublisher {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private final LocalSite site;
  private final SiteLog log;
  private boolean finished;

  LegacySettingsPublisher(LocalSite site, SiteLog log) {
    this.site = site;
    this.log = log;
  }

  void start(Scheduler scheduler) {
    scheduler.repeat("publish-legacy-settings", POLL_INTERVAL, this::publishSettings);
  }

  private void publishSettings() {
    if (finished || !site.isCoordinator() || site.isRecovering() || site.isRetired()) {
      return;
    }
    SiteSettings settings = new SiteSettings(log.syncCatalog());
    for (String prefix : List.of("webhook/", "suspension/")) {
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

  private void publishSetting(String key, ByteString expectedValue, ByteString value) {
    site.requireWritable();
    RefusedException.requireAccepted(
        log.submit(
            site.newCommand(CATALOG_ID)
                .setWriteSetting(LocalEntries.putValue(key, value).setExpectedValue(expectedValue))
                .build()));
  }
}
