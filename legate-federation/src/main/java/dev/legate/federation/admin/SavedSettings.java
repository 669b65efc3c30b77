package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.proto.SavedSetting;
import dev.legate.federation.site.LocalSite;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Carries a replica's own settings, such as webhooks, over the replacement of its catalog. */
final class SavedSettings {
  private static final String KEY_PREFIX = "federation/saved-setting/";
  private static final int BATCH_SIZE = 100;

  private final LocalSite site;
  private final SiteLog cluster;
  private final CatalogForks forks;

  SavedSettings(LocalSite site, SiteLog cluster, CatalogForks forks) {
    this.site = site;
    this.cluster = cluster;
    this.forks = forks;
  }

  /** Copies the settings of the frozen catalog to local entries. */
  void saveSettings() {
    ProjectView catalog = cluster.syncCatalog();
    Predicate<String> isDelivered = selectDeliveredKeys(catalog.log());
    for (List<SiteSetting> batch :
        Lists.partition(new SiteSettings(catalog).listOwnRows(), BATCH_SIZE)) {
      site.writeLocal(
          CATALOG_ID,
          batch.stream()
              .map(setting -> planSave(setting, isDelivered.test(setting.getKey())))
              .toArray(LocalMutation.Builder[]::new));
    }
  }

  /** Writes to the primary's catalog the saved values that it lacks. It can be repeated. */
  void restoreSettings() {
    cluster
        .syncCatalog()
        .local()
        .list(KEY_PREFIX)
        .forEach((key, value) -> {
          restoreSetting(Messages.parse(SavedSetting.parser(), value));
          site.writeLocal(CATALOG_ID, LocalEntries.deleteKey(key).toBuilder());
        });
  }

  /** Selects the keys that this site has not written since the fork, or none if that is trimmed. */
  private Predicate<String> selectDeliveredKeys(LogView log) {
    Set<String> writtenKeys = new HashSet<>();
    long lastSequence = log.getAppliedSequence(site.name());
    for (long sequence = forks.findCommonSequence(log, site.name()) + 1;
        sequence <= lastSequence;
        sequence++) {
      Optional<LoggedRecord> logged =
          log.findIndexEntry(site.name(), sequence).flatMap(entry -> log.find(entry.getPosition()));
      if (logged.isEmpty()) {
        // Only acknowledged records are trimmed, so the primary was rolled back.
        return _ -> false;
      }
      logged.get().record().getChangesList().stream()
          .filter(Change::hasSetting)
          .forEach(change -> writtenKeys.add(change.getSetting().getKey()));
    }
    return key -> !writtenKeys.contains(key);
  }

  private LocalMutation.Builder planSave(SiteSetting setting, boolean delivered) {
    return LocalEntries.putMessage(
        KEY_PREFIX + setting.getKey(),
        SavedSetting.newBuilder()
            .setSetting(setting)
            .setDelivered(delivered)
            .setEntityCreatedAtMillis(getEntityCreationMillis(setting))
            .build());
  }

  /** Removes the setting instead if its ID now names another entity. */
  private void restoreSetting(SavedSetting saved) {
    SiteSetting setting = saved.getSetting();
    boolean sameEntity = getEntityCreationMillis(setting) == saved.getEntityCreatedAtMillis();
    if (sameEntity && saved.getDelivered()) {
      return;
    }
    ByteString value = sameEntity ? setting.getValue() : ByteString.EMPTY;
    if (!new SiteSettings(cluster.syncCatalog())
        .find(setting.getKey())
        .orElse(ByteString.EMPTY)
        .equals(value)) {
      requireAccepted(
          cluster.submit(
              site.newCommand(CATALOG_ID)
                  .setWriteSetting(LocalEntries.putValue(setting.getKey(), value))
                  .build()));
    }
  }

  private long getEntityCreationMillis(SiteSetting setting) {
    return LostProjects.getCreationMillis(site.catalog(), SiteSettings.getEntityId(setting));
  }
}
