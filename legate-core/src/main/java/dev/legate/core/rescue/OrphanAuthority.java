package dev.legate.core.rescue;

import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.Revocation;
import dev.legate.core.stream.Streams;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides, from the primary's catalog, what the author of an orphan could do now. */
public final class OrphanAuthority {
  private static final long MAX_CLOCK_SKEW_MILLIS = 3_600_000;

  private final ProjectView view;
  private final CatalogView catalog;
  private final Orphan orphan;
  private final long userId;

  /** The orphan's site has seen no later version of this catalog, whichever version it names. */
  private final long sharedVersion;

  public OrphanAuthority(ProjectView catalog, Orphan orphan) {
    this.view = catalog;
    this.catalog = new CatalogView(catalog);
    this.orphan = orphan;
    this.userId = orphan.getActor().getUserId();
    this.sharedVersion =
        CatalogForks.getSharedVersion(
            catalog, Streams.getName(orphan.getSite(), orphan.getSequence()));
  }

  /** A record does not name its credential, so any that the author has lost since counts. */
  public Role getRole(long projectId) {
    boolean hasLostCredential =
        findAccount().isPresent()
            && catalog.listRevocationsAfter(userId, getSeenVersion()).stream()
                .filter(this::mayFollowOrphan)
                .map(Revocation::getReason)
                .anyMatch(Set.of("token_revoked", "key_removed")::contains);
    return hasLostCredential ? Role.NONE : getAccountRole(projectId);
  }

  /** Returns the value of {@code Orphan.missed_revocation_version} in {@code projectId}. */
  public long getMissedRevocationVersion(long projectId) {
    long resourceId =
        orphan.getSettingsCount() > 0
            ? SiteSettings.getEntityId(orphan.getSettings(0).getSetting())
            : projectId;
    return userId == 0
        ? 0
        : new Authorizations(catalog)
            .listLaterRevocations(userId, resourceId, getSeenVersion()).stream()
                .filter(this::mayFollowOrphan)
                .mapToLong(Revocation::getCatalogVersion)
                .min()
                .orElse(0);
  }

  /** Like {@link #getRole}, whatever has happened to the author's credentials. */
  Role getAccountRole(long projectId) {
    if (userId == 0) {
      return Role.ADMIN;
    }
    if (catalog.listSshKeys(projectId).stream().anyMatch(key -> key.getId() == userId)) {
      return Role.WRITE;
    }
    Optional<Account> user = findAccount();
    if (user.filter(this::isSuspended).isPresent()) {
      return Role.NONE;
    }
    // The orphan's site has checked the accounts and grants that only its history has.
    if ((orphan.getWholeHistory() && ProjectRescue.isRecreated(view, projectId))
        || user.filter(Account::getSiteAdmin).isPresent()) {
      return Role.ADMIN;
    }
    return user.flatMap(_ -> catalog.findProject(projectId))
        .map(project -> new Authorizations(catalog).getProjectRole(userId, project))
        .orElse(Role.NONE);
  }

  /** An orphan that was rebuilt from the catalog's rows has no author, who could do so. */
  boolean mayTransfer(long projectId) {
    return orphan.hasActor() && getRole(projectId) == Role.ADMIN;
  }

  boolean mayCreateProjects(long ownerId) {
    return userId == 0
        || userId == ownerId
        || findAccount().filter(Account::getSiteAdmin).isPresent()
        || catalog.findMembership(userId, ownerId, /* teamId= */ 0).isPresent();
  }

  private long getSeenVersion() {
    return Math.min(orphan.getCatalogVersion(), sharedVersion);
  }

  /** An orphan that was rebuilt from rows has no catalog version, so only clocks order it. */
  private boolean mayFollowOrphan(Revocation revocation) {
    return orphan.getCatalogVersion() > 0
        || revocation.getCatalogVersion() > sharedVersion
        || revocation.getTimeMillis() > orphan.getTimeMillis() - MAX_CLOCK_SKEW_MILLIS;
  }

  private Optional<Account> findAccount() {
    return catalog
        .findAccount(userId)
        .filter(account -> CatalogNames.listLogins(account).contains(orphan.getActor().getLogin()));
  }

  private boolean isSuspended(Account user) {
    SiteSettings settings = new SiteSettings(view);
    return user.getSuspended()
        || Stream.of(view.site(), orphan.getSite())
            .anyMatch(site -> settings.isSetAtSite(site, "suspension/" + userId));
  }
}
