package dev.legate.server.auth;

import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SignIn;
import dev.legate.core.stream.LoggedRecord;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * The direct grants that a user kept on leaving an organization by an omitted groups claim. Grants
 * that the user received after the departure are not among them.
 */
record RetainedGrants(Catalog catalog, long userId, long organizationId) {
  boolean isEmpty() {
    return listProjectIds(catalog.syncProjectView(), userId, organizationId).isEmpty();
  }

  void removeGrants(SignIn signIn) {
    for (long projectId : listProjectIds(catalog.syncProjectView(), userId, organizationId)) {
      catalog.execute(
          Actor.getDefaultInstance(),
          CatalogCommand.newBuilder()
              .setSignIn(signIn)
              .setPutGrant(Grant.newBuilder().setProjectId(projectId).setGranteeId(userId)),
          /* requestId= */ "");
    }
  }

  /** Returns the IDs of the projects, deleted ones too, in which the user has a retained grant. */
  static Set<Long> listProjectIds(ProjectView state, long userId, long organizationId) {
    CatalogView view = new CatalogView(state);
    Revocation departure = view.findDeparture(userId, organizationId).orElse(null);
    if (departure == null) {
      return Set.of();
    }
    long version = departure.getCatalogVersion();
    Set<Long> projectIds = new LinkedHashSet<>();
    Set<Long> unversionedIds = new LinkedHashSet<>();
    view.streamGrantsTo(userId, 0)
        .filter(grant -> grant.getCatalogVersion() < version)
        .filter(grant -> isOwnedSince(view, grant.getProjectId(), organizationId, version))
        .forEach(grant ->
            (grant.getCatalogVersion() == 0 ? unversionedIds : projectIds)
                .add(grant.getProjectId()));
    removeLaterGrants(unversionedIds, state, userId, departure);
    projectIds.addAll(unversionedIds);
    return projectIds;
  }

  private static boolean isOwnedSince(
      CatalogView view, long projectId, long ownerId, long version) {
    return view.requireProject(projectId).getOwnerId() == ownerId
        && view.listRevocationsAfter(projectId, version).stream()
            .noneMatch(revocation -> revocation.getReason().equals("project_transferred"));
  }

  /**
   * Removes from {@code projectIds} those whose grant followed {@code departure}. Only the log can
   * tell for a grant without a {@code catalog_version}, so one whose record is trimmed is revoked.
   */
  private static void removeLaterGrants(
      Set<Long> projectIds, ProjectView state, long userId, Revocation departure) {
    // Such grants are older than format 5, so they are in the first stream of the founding site.
    String primary = state.state().getSites(0).getName();
    long lastVersion = state.log().getAppliedSequence(primary);
    for (long sequence = departure.getCatalogVersion() + 1;
        sequence <= lastVersion && !projectIds.isEmpty();
        sequence++) {
      Optional<ProjectRecord> record =
          state
              .log()
              .findIndexEntry(primary, sequence)
              .flatMap(entry -> state.log().find(entry.getPosition()))
              .map(LoggedRecord::record);
      record.stream()
          .flatMap(found -> found.getChangesList().stream())
          .map(change -> change.getCatalog().getGrant())
          .filter(grant -> grant.getGranteeId() == userId)
          .forEach(grant -> projectIds.remove(grant.getProjectId()));
    }
  }
}
