package dev.legate.server.purge;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.Purge;
import dev.legate.server.auth.Catalog;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;

/** The objects that no site may keep. Each is a setting of the site where it was requested. */
public final class PurgeList {
  private static final String KEY_PREFIX = "purge/";

  private record Cached(
      long catalogVersion, List<Purge> purges, ImmutableSetMultimap<Long, ObjectId> idsByProject) {}

  private final Catalog catalog;
  private volatile Cached cached = new Cached(-1, List.of(), ImmutableSetMultimap.of());

  public PurgeList(Catalog catalog) {
    this.catalog = catalog;
  }

  static String formatKey(long projectId, String objectId) {
    return KEY_PREFIX + projectId + "/" + objectId;
  }

  /** Returns a project's purged objects, from this node's copy of the catalog. */
  public Set<ObjectId> listIds(long projectId) {
    return getIdsByProject().get(projectId);
  }

  List<Purge> listPurges(long projectId) {
    return listPurges(catalog.syncSettings(), formatKey(projectId, ""));
  }

  /** Like {@link #listPurges(long)}, from this node's copy of the catalog. */
  List<Purge> listCachedPurges(long projectId) {
    return getCached().purges().stream()
        .filter(purge -> purge.getProjectId() == projectId)
        .toList();
  }

  static Set<ObjectId> listIds(Purge purge) {
    return Stream.concat(Stream.of(purge.getObjectId()), purge.getFurtherObjectIdsList().stream())
        .map(ObjectId::fromString)
        .collect(ImmutableSet.toImmutableSet());
  }

  void addPurge(Purge purge, String requestId) {
    String key = formatKey(purge.getProjectId(), purge.getObjectId());
    catalog.writeSetting(
        purge.getActor(), LocalEntries.putValue(key, purge.toByteString()).build(), requestId);
  }

  /** Deletes this site's purge of the object of {@code purge}, as the actor of {@code purge}. */
  void deletePurge(Purge purge) {
    String key = formatKey(purge.getProjectId(), purge.getObjectId());
    catalog.writeSetting(purge.getActor(), LocalEntries.deleteKey(key), /* requestId= */ "");
  }

  ImmutableSetMultimap<Long, ObjectId> getIdsByProject() {
    return getCached().idsByProject();
  }

  private Cached getCached() {
    SiteSettings settings = catalog.settings();
    long version = settings.getVersion();
    Cached current = cached;
    if (current.catalogVersion() != version) {
      List<Purge> purges = listPurges(settings, KEY_PREFIX);
      current =
          new Cached(
              version,
              purges,
              purges.stream()
                  .collect(
                      ImmutableSetMultimap.flatteningToImmutableSetMultimap(
                          Purge::getProjectId, purge -> listIds(purge).stream())));
      cached = current;
    }
    return current;
  }

  private static List<Purge> listPurges(SiteSettings settings, String prefix) {
    return settings.listAtAllSites(prefix).stream()
        .map(value -> Messages.parse(Purge.parser(), value))
        .toList();
  }
}
