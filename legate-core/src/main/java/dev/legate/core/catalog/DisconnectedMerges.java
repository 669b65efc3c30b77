package dev.legate.core.catalog;

import dev.legate.core.proto.Project;

/**
 * The setting of a project or an organization that lets a merge to a protected branch omit the
 * disconnected sites. Its value is the time at which it expires.
 *
 * <p>It keeps merges available in a cut. It is off by default, because such a merge can miss a
 * failing status, a thread or a veto that a disconnected site has acknowledged. Turn it on if that
 * is better than waiting for the link. See journal/merges-with-many-sites.md.
 */
public final class DisconnectedMerges {
  public static final long REFUSED = 0;
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  private DisconnectedMerges() {}

  /** Returns whether the project's setting or its owner's is in effect at {@code timeMillis}. */
  public static boolean areAllowed(CatalogView catalog, long projectId, long timeMillis) {
    return catalog
        .findProject(projectId)
        .filter(project ->
            timeMillis < project.getDisconnectedMergesUntilMillis()
                || timeMillis < getOwnerExpiry(catalog, project))
        .isPresent();
  }

  public static long getOwnerExpiry(CatalogView catalog, Project project) {
    return catalog.requireAccount(project.getOwnerId()).getDisconnectedMergesUntilMillis();
  }
}
