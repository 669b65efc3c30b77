package dev.legate.core.catalog;

import static dev.legate.core.catalog.CatalogTables.PROJECT_IDS_BY_FORMER_NAME;
import static dev.legate.core.catalog.CatalogTables.createProjectKey;

import dev.legate.core.ChangeContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.FormerName;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.Refusal.Code;
import java.util.Optional;

/**
 * The names that projects had before a rename, a transfer or a deletion. Existing clones still use
 * them, so another project that took one would receive their pushes.
 */
public final class FormerNames {
  /** Replaces the project ID of a released name. No project has the catalog's ID. */
  private static final long RELEASED = ProjectView.CATALOG_ID;

  private FormerNames() {}

  /** Returns the project that has the name, or else the one for which it is reserved. */
  public static Optional<Project> findNameHolder(
      CatalogView catalog, String ownerLogin, String name) {
    return catalog
        .findProject(ownerLogin, name)
        .or(() -> catalog.findFormerNameHolder(ownerLogin, name))
        .filter(holder -> !holder.getPurged());
  }

  /** Refuses if a user would give {@code project} a name that is reserved for another project. */
  static void requireUnreserved(CatalogView catalog, Actor actor, Project project) {
    Project holder =
        findNameHolder(catalog, project.getOwnerLogin(), project.getName()).orElse(project);
    if (actor.getUserId() == 0 || holder.getId() == project.getId()) {
      return;
    }
    // The caller may be unable to read the holder, so neither message names it.
    String fullName = CatalogNames.formatFullName(project);
    if (holder.getLifecycle() != Lifecycle.DELETED) {
      throw new RefusedException(
          Code.ALREADY_EXISTS,
          "%s is the former name of another project, whose clones still use it; an administrator of that project can release it in its settings, or with `legate project release-name %s`"
              .formatted(fullName, fullName));
    }
    if (!actor.getAdmin()
        && new Authorizations(catalog).getProjectRole(actor.getUserId(), holder)
            != Grant.Role.ADMIN) {
      throw new RefusedException(
          Code.ALREADY_EXISTS,
          "%s named a deleted project, whose clones still use it; until that project is erased, only its administrators can use the name again"
              .formatted(fullName));
    }
  }

  static void releaseName(CatalogTransaction transaction, FormerName name) {
    if (transaction
        .catalog()
        .findProjectByFormerName(name.getOwnerLogin(), name.getName())
        .filter(holder -> holder.getId() == name.getProjectId())
        .isEmpty()) {
      throw new RefusedException(
          Code.NOT_FOUND,
          "%s/%s is not a former name of this project"
              .formatted(name.getOwnerLogin(), name.getName()));
    }
    transaction.remove(CatalogChange.newBuilder().setFormerName(name));
  }

  /** The row stays, so that the next user of the name expires the catalog's older copies. */
  static void applyRelease(ChangeContext context, FormerName name) {
    putHolder(context, createProjectKey(name.getOwnerLogin(), name.getName()), RELEASED);
  }

  /** Updates the names before {@code project} replaces its stored version. */
  static void applyProjectChange(ChangeContext context, Project project) {
    Optional<Project> previous = new CatalogView(context.view()).findProject(project.getId());
    boolean reservesDeletedNames = context.record().getFormatVersion() >= 6;
    boolean wasDeleted =
        previous.filter(stored -> stored.getLifecycle() == Lifecycle.DELETED).isPresent();
    Key key = createProjectKey(project);
    if (project.getLifecycle() == Lifecycle.DELETED) {
      if (reservesDeletedNames && !wasDeleted) {
        putHolder(context, key, project.getId());
      }
      return;
    }
    Optional<Key> previousKey =
        previous
            .filter(_ -> !(reservesDeletedNames && wasDeleted))
            .map(CatalogTables::createProjectKey);
    if (!previousKey.equals(Optional.of(key))) {
      context.tables().delete(PROJECT_IDS_BY_FORMER_NAME, key);
      previousKey.ifPresent(formerKey -> putHolder(context, formerKey, project.getId()));
    }
  }

  private static void putHolder(ChangeContext context, Key key, long projectId) {
    context.tables().put(PROJECT_IDS_BY_FORMER_NAME, key, projectId);
  }
}
