package dev.legate.server.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.catalog.proto.ProjectStatistics;
import dev.legate.server.http.RequestContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Renders projects with their statistics and the caller's permissions. */
final class ProjectResponses {
  private final Catalog catalog;
  private final ProjectStatisticsReader statistics;

  ProjectResponses(Catalog catalog, ProjectStatisticsReader statistics) {
    this.catalog = catalog;
    this.statistics = statistics;
  }

  void respondProject(RequestContext request, int status, Project project) {
    request.respond(status, renderProjects(request, List.of(project)).getFirst());
  }

  void respondPage(RequestContext request, Stream<Project> projects) {
    request.respondBatchedPage(projects, page -> renderProjects(request, page));
  }

  List<ObjectNode> renderProjects(RequestContext request, List<Project> projects) {
    CatalogView view = catalog.view();
    GitHubJson json = GitHubJson.from(request);
    ProjectPermissions permissions = new ProjectPermissions(view);
    Map<Long, ProjectStatistics> statisticsById = statistics.readAll(projects);
    return projects.stream()
        .map(project ->
            json.renderRepository(
                    project,
                    view.requireAccount(project.getOwnerId()),
                    statisticsById.get(project.getId()))
                .put("lifecycle", Ascii.toLowerCase(project.getLifecycle().name()))
                .<ObjectNode>set(
                    "permissions",
                    GitHubJson.renderPermissions(
                        permissions.getPermission(request.principal(), project))))
        .toList();
  }
}
