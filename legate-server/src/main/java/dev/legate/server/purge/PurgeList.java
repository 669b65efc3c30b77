package dev.legate.server.purge;

import com.google.common.collect.ImmutableSetMultimap;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.Purge;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Catalog;
import dev.legate.storage.Quarantine;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** The objects that no site may keep. Each is a setting of the site where it was requested. */
public final class PurgeList {
  private static final String KEY_PREFIX = "purge/";

  private record Cached(long catalogVersion, ImmutableSetMultimap<Long, ObjectId> idsByProject) {}

  private final Catalog catalog;
  private volatile Cached cached = new Cached(-1, ImmutableSetMultimap.of());

  public PurgeList(Catalog catalog) {
    this.catalog = catalog;
  }

  static String formatKey(long projectId, String objectId) {
    return KEY_PREFIX + projectId + "/" + objectId;
  }

  /** Refuses a write that would bring a purged object back. */
  public void requireNoPurgedObject(long projectId, Quarantine pushed) {
    for (ObjectId id : listIds(projectId)) {
      if (pushed.contains(id)) {
        throw new RefusedException(
            Code.FORBIDDEN,
            "the change contains %s, which an administrator has purged; rebase onto the rewritten history"
                .formatted(id.name()));
      }
    }
  }

  /** Returns a project's purged objects, from this node's copy of the catalog. */
  public Set<ObjectId> listIds(long projectId) {
    return getIdsByProject().get(projectId);
  }

  List<Purge> listPurges(long projectId) {
    return listPurges(catalog.syncSettings(), formatKey(projectId, ""));
  }

  ImmutableSetMultimap<Long, ObjectId> getIdsByProject() {
    SiteSettings settings = catalog.settings();
    long version = settings.getVersion();
    Cached current = cached;
    if (current.catalogVersion() != version) {
      current =
          new Cached(
              version,
              listPurges(settings, KEY_PREFIX).stream()
                  .collect(
                      ImmutableSetMultimap.toImmutableSetMultimap(
                          Purge::getProjectId, purge -> ObjectId.fromString(purge.getObjectId()))));
      cached = current;
    }
    return current.idsByProject();
  }

  private static List<Purge> listPurges(SiteSettings settings, String prefix) {
    return settings.listAtAllSites(prefix).stream()
        .map(value -> Messages.parse(Purge.parser(), value))
        .toList();
  }
}
