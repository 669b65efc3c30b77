package dev.legate.core;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.StreamHead;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The settings that a site changes by itself, such as webhooks. They travel in the records of the
 * catalog or of a project, so a restored site recovers them from its peers.
 */
public final class SiteSettings {
  /** The local entry that counts the webhook IDs that this site has issued. */
  public static final String HOOK_COUNTER_KEY = "webhook-counter";

  /** Keyed by "SITE/KEY". A row, even an empty one, overrides format version 3's local entry. */
  private static final Table<SiteSetting> SETTINGS = Table.ofMessages(0x5e, SiteSetting.parser());

  private final ProjectView view;

  public SiteSettings(ProjectView view) {
    this.view = view;
  }

  public static String getFeature(SiteSetting setting) {
    return splitKey(setting).getFirst();
  }

  public static long getEntityId(SiteSetting setting) {
    return Long.parseLong(splitKey(setting).get(1));
  }

  /** Returns the part of the key that follows the entity, if any. */
  public static Optional<String> findSubject(SiteSetting setting) {
    return splitKey(setting).stream().skip(2).findFirst();
  }

  /** Returns a number that changes whenever any site's setting does. */
  public long getVersion() {
    // Unlike the log position, the version vector also advances with a snapshot.
    return view.log().getApplied().getHeadsMap().values().stream()
        .mapToLong(StreamHead::getSequence)
        .sum();
  }

  public Optional<ByteString> find(String key) {
    return view.tables()
        .find(SETTINGS, Key.of(view.site() + "/" + key))
        .map(SiteSetting::getValue)
        .or(() -> view.local().find(key))
        .filter(value -> !value.isEmpty());
  }

  public boolean isSetAtSite(String site, String key) {
    return findRow(site, key).filter(setting -> !setting.getValue().isEmpty()).isPresent();
  }

  /** Finds a site's setting, even a deleted one. */
  public Optional<SiteSetting> findRow(String site, String key) {
    return view.tables().find(SETTINGS, Key.of(site + "/" + key));
  }

  /** Finds the setting that any site wrote last, even a deleted one. */
  public Optional<SiteSetting> findLatestRow(String key) {
    return view.state().getSitesList().stream()
        .flatMap(site -> findRow(site.getName(), key).stream())
        .max(Comparator.comparingLong(SiteSetting::getLogicalTime));
  }

  /** Returns the settings of all sites, including deleted ones, each with its site. */
  public List<SiteSetting> listRowsOfAllSites() {
    return view.state().getSitesList().stream()
        .map(SiteState::getName)
        .flatMap(site ->
            view.tables().list(SETTINGS, Key.ofPrefix(site + "/")).stream()
                .map(setting -> setting.toBuilder().setSite(site).build()))
        .toList();
  }

  /** Returns the site whose setting {@code record} changes. */
  public static String getSite(ProjectRecordOrBuilder record, SiteSetting setting) {
    return setting.getSite().isEmpty() ? record.getOrigin() : setting.getSite();
  }

  /** Returns the values whose key starts with {@code prefix}, in key order. */
  public List<ByteString> list(String prefix) {
    return List.copyOf(listByKey(prefix).values());
  }

  public Map<String, ByteString> listByKey(String prefix) {
    Map<String, ByteString> values = new TreeMap<>(view.local().list(prefix));
    view.tables()
        .list(SETTINGS, Key.ofPrefix(view.site() + "/" + prefix))
        .forEach(setting -> values.put(setting.getKey(), setting.getValue()));
    values.values().removeIf(ByteString::isEmpty);
    return values;
  }

  /** Returns this site's settings, including deleted ones but not format 3's local entries. */
  public List<SiteSetting> listOwnRows() {
    return view.tables().list(SETTINGS, Key.ofPrefix(view.site() + "/"));
  }

  /** Like {@link #list}, for all sites including retired ones. */
  public List<ByteString> listAtAllSites(String prefix) {
    return listRowsAtAllSites(prefix).stream().map(SiteSetting::getValue).toList();
  }

  /** Like {@link #listAtAllSites}, with the keys. */
  public List<SiteSetting> listRowsAtAllSites(String prefix) {
    return view.state().getSitesList().stream()
        .flatMap(site ->
            view.tables().list(SETTINGS, Key.ofPrefix(site.getName() + "/" + prefix)).stream())
        .filter(setting -> !setting.getValue().isEmpty())
        .toList();
  }

  static void apply(ChangeContext context, SiteSetting setting) {
    if (!setting.getSite().isEmpty()) {
      context.checkFromPrimary("a rescued setting");
    }
    // A retired site cannot delete its settings, so the primary's deletion covers them.
    if (setting.getValue().isEmpty()
        && setting.getSite().isEmpty()
        && context.record().getFormatVersion() >= 5
        && context.isFromPrimary()) {
      context.view().state().getSitesList().stream()
          .filter(SiteState::getRetired)
          .map(site -> Key.of(site.getName() + "/" + setting.getKey()))
          .filter(key -> context.tables().find(SETTINGS, key).isPresent())
          .forEach(key -> context.tables().put(SETTINGS, key, setting));
    }
    context
        .tables()
        .put(
            SETTINGS, Key.of(getSite(context.record(), setting) + "/" + setting.getKey()), setting);
  }

  private static List<String> splitKey(SiteSetting setting) {
    return Splitter.on('/').limit(3).splitToList(setting.getKey());
  }
}
