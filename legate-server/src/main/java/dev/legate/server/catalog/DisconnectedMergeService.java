package dev.legate.server.catalog;

import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.DisconnectedMerges;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.core.proto.UpdateProject;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Reads and changes the {@link DisconnectedMerges} setting of projects and organizations. */
public final class DisconnectedMergeService {
  /**
   * One project's or organization's setting at the present time.
   *
   * @param expiresAt null unless merges are allowed for a limited time
   */
  public record Setting(boolean allowed, @Nullable Instant expiresAt) {}

  /** Merges are allowed if either setting allows them. */
  public record ProjectSetting(Setting project, Setting organization) {}

  private final Catalog catalog;
  private final ProjectService projects;
  private final OrganizationService organizations;
  private final Clock clock;

  DisconnectedMergeService(
      Catalog catalog, ProjectService projects, OrganizationService organizations, Clock clock) {
    this.catalog = catalog;
    this.projects = projects;
    this.organizations = organizations;
    this.clock = clock;
  }

  public ProjectSetting getProjectSetting(ProjectAccess access) {
    CatalogView view = catalog.syncView();
    Project project = view.requireProject(access.projectId());
    return new ProjectSetting(
        toSetting(project.getDisconnectedMergesUntilMillis()),
        toSetting(DisconnectedMerges.getOwnerExpiry(view, project)));
  }

  /**
   * Returns the expiry of a setting that lasts for {@code lifetime}, or forever if that is zero.
   */
  public long computeExpiry(Duration lifetime) {
    return lifetime.isZero() ? DisconnectedMerges.NO_EXPIRY : clock.millis() + lifetime.toMillis();
  }

  public void setProjectExpiry(ProjectAccess access, long untilMillis, String requestId) {
    requireFutureExpiry(untilMillis, requestId);
    projects.updateProject(
        access,
        UpdateProject.newBuilder().setDisconnectedMergesUntilMillis(untilMillis),
        requestId);
  }

  Setting getOrganizationSetting(Principal caller, long organizationId) {
    return toSetting(
        organizations
            .readAsMember(caller, organizationId)
            .requireAccount(organizationId)
            .getDisconnectedMergesUntilMillis());
  }

  public void setOrganizationExpiry(
      Principal caller, long organizationId, long untilMillis, String requestId) {
    requireFutureExpiry(untilMillis, requestId);
    organizations.executeAsOwner(
        caller,
        organizationId,
        CatalogCommand.newBuilder()
            .setUpdateAccount(
                UpdateAccount.newBuilder()
                    .setId(organizationId)
                    .setDisconnectedMergesUntilMillis(untilMillis)),
        requestId);
  }

  private void requireFutureExpiry(long untilMillis, String requestId) {
    if (untilMillis != DisconnectedMerges.REFUSED
        && untilMillis <= clock.millis()
        && !catalog.hasSucceeded(requestId)) {
      throw new RefusedException(
          Code.INVALID,
          "expires_at=%s is not after the server's time, %s"
              .formatted(Instant.ofEpochMilli(untilMillis), clock.instant()));
    }
  }

  public Setting toSetting(long untilMillis) {
    boolean allowed = clock.millis() < untilMillis;
    return new Setting(
        allowed,
        allowed && untilMillis != DisconnectedMerges.NO_EXPIRY
            ? Instant.ofEpochMilli(untilMillis)
            : null);
  }
}
