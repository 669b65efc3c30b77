package dev.legate.core.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.NewProject;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.ProjectRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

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

  /** Returns whether a rescue has created the project, and so has dropped its grants. */
  static boolean isRecreated(ProjectView catalog, long projectId) {
    return RescueMarkers.contains(catalog, "recreated/" + projectId);
  }

  /** Returns whether {@code record} adds {@code project}. A rescue keeps its time of creation. */
  static boolean isCreation(ProjectRecord record, Project project) {
    return project.getCreatedAtMillis() == record.getTimeMillis()
        || record.getChangesList().stream()
            .anyMatch(
                change -> change.getRescueMarker().getId().equals("recreated/" + project.getId()));
  }

  /** Returns the project whose name a recreated project had in the orphan's history, or 0. */
  public static long getNameHolderId(ProjectView catalog, long projectId) {
    return RescueMarkers.findCopyId(catalog, "recreated/" + projectId).orElse(0L);
  }

  /** Returns the last recreated project that had the name of {@code projectId} in its history. */
  public static Optional<Long> findNamesakeId(ProjectView catalog, long projectId) {
    return RescueMarkers.findCopyId(catalog, "namesake/" + projectId);
  }

  /** Returns whether {@code copy} never had a ref or an LFS object, which all content needs. */
  public static boolean isEmpty(ProjectView copy) {
    AtomicBoolean hasContent = new AtomicBoolean();
    copy.refs().forEachWrittenName(_ -> hasContent.set(true));
    copy.scanLfsObjects(_ -> {
      hasContent.set(true);
      return false;
    });
    return !hasContent.get();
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
    long nameHolderId =
        catalog
            .findProjectByAnyName(lost.getOwnerLogin(), lost.getName())
            .map(Project::getId)
            .orElse(0L);
    RescueMarkers.emit(context, "recreated/" + id, nameHolderId);
    boolean replaced = OrphanRequests.isReplaced(context.view(), rescue.orphan());
    if (nameHolderId != 0 && !replaced) {
      RescueMarkers.emit(context, "namesake/" + nameHolderId, id);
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
        .clearTransferVersion()
        .clearTransferSequences();
    if (replaced) {
      // Deleted, and not dropped, because another sealed site can have pushes to it.
      CatalogStateMachine.recreateProject(
          context,
          project.setLifecycle(Lifecycle.DELETING).setUpdatedAtMillis(context.timeMillis()));
      return;
    }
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
