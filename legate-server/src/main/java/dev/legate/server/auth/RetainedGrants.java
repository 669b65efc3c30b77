package dev.legate.server.auth;

import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.stream.LoggedRecord;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The direct grants that a user kept on leaving an organization by an omitted groups claim. Grants
 * that the user received after the departure are not among them.
 */
record RetainedGrants(Catalog catalog, long userId, long organizationId) {
  /** Identifies such a departure after the catalog's log has trimmed it. */
  private static final String MARKER_PREFIX = "groups/retained/";

  void markDeparture() {
    catalog.writeLocal(
        List.of(LocalEntries.putValue(formatMarkerKey(), LocalEntries.encodeCounter(1)).build()));
  }

  boolean isEmpty() {
    return planRemoval(catalog.syncProjectView()).isEmpty();
  }

  void removeGrants() {
    ProjectView state = catalog.syncProjectView();
    planRemoval(state)
        .forEach(
            command -> catalog.execute(Actor.getDefaultInstance(), command, /* requestId= */ ""));
    if (isMarked(state)) {
      catalog.writeLocal(List.of(LocalEntries.deleteKey(formatMarkerKey())));
    }
  }

  private List<CatalogCommand.Builder> planRemoval(ProjectView state) {
    CatalogView view = new CatalogView(state);
    long departureVersion =
        view.listRevocationsAfter(userId, 0).stream()
            .filter(revocation -> revocation.getResourceId() == organizationId)
            .mapToLong(Revocation::getCatalogVersion)
            .max()
            .orElse(0);
    if (departureVersion == 0 || view.findMembership(userId, organizationId, 0).isPresent()) {
      return List.of();
    }
    List<Project> projects =
        view.streamGrantsTo(userId, 0)
            .flatMap(grant -> view.findProject(grant.getProjectId()).stream())
            .filter(project -> project.getOwnerId() == organizationId)
            .toList();
    Set<Long> retainedIds = listGrantedBefore(state, projects, departureVersion);
    if (!retainedIds.isEmpty() && retainedIds.size() == projects.size()) {
      // Unlike `put_grant`, this also covers deleted projects.
      return List.of(
          CatalogCommand.newBuilder()
              .setDeleteMembership(
                  Membership.newBuilder().setUserId(userId).setOrganizationId(organizationId)));
    }
    return projects.stream()
        .filter(project -> retainedIds.contains(project.getId()))
        .filter(project -> project.getLifecycle() != Project.Lifecycle.DELETED)
        .map(project -> Grant.newBuilder().setProjectId(project.getId()).setGranteeId(userId))
        .map(grant -> CatalogCommand.newBuilder().setPutGrant(grant))
        .toList();
  }

  /** Returns the IDs of the {@code projects} with no grant or transfer after {@code version}. */
  private Set<Long> listGrantedBefore(ProjectView state, List<Project> projects, long version) {
    CatalogView view = new CatalogView(state);
    Set<Long> projectIds = new LinkedHashSet<>(projects.stream().map(Project::getId).toList());
    projectIds.removeIf(projectId ->
        view.listRevocationsAfter(projectId, version).stream()
            .anyMatch(revocation -> revocation.getReason().equals("project_transferred")));
    boolean marked = isMarked(state);
    String primary = state.state().getPrimary();
    long lastVersion = view.getVersion();
    for (long sequence = version + 1;
        sequence <= lastVersion && !projectIds.isEmpty();
        sequence++) {
      Optional<ProjectRecord> record =
          state
              .log()
              .findIndexEntry(primary, sequence)
              .flatMap(entry -> state.log().find(entry.getPosition()))
              .map(LoggedRecord::record);
      if (record.isEmpty() && !marked) {
        return Set.of();
      }
      record.stream()
          .flatMap(found -> found.getChangesList().stream())
          .map(change -> change.getCatalog().getGrant())
          .filter(grant -> grant.getGranteeId() == userId)
          .forEach(grant -> projectIds.remove(grant.getProjectId()));
    }
    return projectIds;
  }

  private boolean isMarked(ProjectView state) {
    return state.local().find(formatMarkerKey()).isPresent();
  }

  private String formatMarkerKey() {
    return MARKER_PREFIX + userId + "/" + organizationId;
  }
}
