package dev.legate.federation.project;

import static dev.legate.core.ProjectView.CATALOG_ID;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.federation.proto.ProjectCursor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The next projects of a cursor, which visits every project once and again after each change of its
 * specification. It scans the projects by ID, and follows the index by {@code spec_version}. That
 * index covers the projects that are created during the scan, so IDs need not grow.
 *
 * @param next the cursor after {@code projects}
 */
public record ProjectBatch(List<Project> projects, ProjectCursor next) {
  /** Returns a cursor before all projects. */
  public static ProjectCursor createCursor(CatalogView catalog) {
    return ProjectCursor.newBuilder()
        .setSpecVersion(catalog.getVersion() + 1)
        .setScannedProjectId(CATALOG_ID)
        .build();
  }

  /** Returns empty if {@code cursor} has passed every project. Changed projects come first. */
  public static Optional<ProjectBatch> findNext(
      CatalogView catalog, ProjectCursor cursor, int maxSize) {
    ProjectCursor.Builder next = cursor.toBuilder();
    List<Project> projects = streamChangedProjects(catalog, cursor).limit(maxSize).toList();
    if (!projects.isEmpty()) {
      next.setSpecVersion(projects.getLast().getSpecVersion())
          .setChangedProjectId(projects.getLast().getId());
    } else if (cursor.hasScannedProjectId()) {
      projects = streamUnscannedProjects(catalog, cursor).limit(maxSize).toList();
      if (projects.size() < maxSize) {
        next.clearScannedProjectId();
      } else {
        next.setScannedProjectId(projects.getLast().getId());
      }
    } else {
      return Optional.empty();
    }
    return Optional.of(new ProjectBatch(projects, next.build()));
  }

  static long countRemainingProjects(CatalogView catalog, ProjectCursor cursor) {
    return streamChangedProjects(catalog, cursor).count()
        + streamUnscannedProjects(catalog, cursor).count();
  }

  private static Stream<Project> streamChangedProjects(CatalogView catalog, ProjectCursor cursor) {
    return catalog.streamProjectsBySpecVersion(
        cursor.getSpecVersion(), cursor.getChangedProjectId());
  }

  private static Stream<Project> streamUnscannedProjects(
      CatalogView catalog, ProjectCursor cursor) {
    return cursor.hasScannedProjectId()
        ? catalog.streamProjectsById(cursor.getScannedProjectId())
        : Stream.empty();
  }
}
