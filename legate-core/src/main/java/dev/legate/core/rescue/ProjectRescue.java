package dev.legate.core.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.NewProject;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import java.util.List;
import java.util.Optional;

/** Recreates the catalog entry of a project that only an orphan's history has. */
public final class ProjectRescue {
  private ProjectRescue() {}

  /**
   * Returns the project that takes the orphans of {@code site}'s project {@code projectId}, if the
   * primary uses that ID for another project.
   */
  public static Optional<Long> findCopyId(ProjectView catalog, String site, long projectId) {
    return RescueMarkers.findCopyId(catalog, formatMarkerId(site, projectId));
  }

  /** Returns the IDs for which {@link #findCopyId} has a result. */
  public static List<Long> listRenumberedIds(ProjectView catalog, String site) {
    return RescueMarkers.listCopyIds(catalog, "renumbered/%s/".formatted(site));
  }

  static void recreateProject(RescueContext rescue, NewProject late) {
    Project lost = late.getProject();
    CommandContext context = rescue.context();
    CatalogView catalog = new CatalogView(context.view());
    long creationMillis = CatalogEntities.getCreationMillis(catalog, lost.getId());
    if (lost.getPurged() || creationMillis == lost.getCreatedAtMillis()) {
      return;
    }
    long id = lost.getId();
    if (creationMillis != 0) {
      if (findCopyId(context.view(), rescue.orphan().getSite(), id).isPresent()) {
        return;
      }
      id = context.allocateId();
      RescueMarkers.emit(context, formatMarkerId(rescue.orphan().getSite(), lost.getId()), id);
      RescueMarkers.emit(
          context, "renumbered/%s/%d".formatted(rescue.orphan().getSite(), id), lost.getId());
    }
    long ownerId =
        CatalogEntities.getCreationMillis(catalog, lost.getOwnerId())
                == late.getOwnerCreatedAtMillis()
            ? lost.getOwnerId()
            : CatalogEntities.findOrCreatePlaceholder(context, /* replacedId= */ 0);
    Project.Builder project = lost.toBuilder().setId(id).setOwnerId(ownerId);
    project
        .setName(CatalogEntities.selectProjectName(catalog, project.build(), ownerId))
        .setVisibility(Project.Visibility.PRIVATE)
        .setLifecycle(
            lost.getLifecycle() == Lifecycle.ACTIVE ? Lifecycle.ACTIVE : Lifecycle.ARCHIVING)
        .clearTransferVersion();
    CatalogStateMachine.recreateProject(context, project);
    rescue.listUnappliedEdit(
        "access to the new project %s, which is recreated as the private project %s"
            .formatted(
                CatalogNames.formatFullName(lost),
                CatalogNames.formatFullName(catalog.requireProject(id))));
  }

  private static String formatMarkerId(String site, long projectId) {
    return "project/%s/%d".formatted(site, projectId);
  }
}
