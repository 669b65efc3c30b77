package dev.legate.server.web.admin;

import dev.legate.core.proto.Project;
import dev.legate.server.catalog.ProjectService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.util.Map;

/** The deleted projects that can still be restored. */
public record DeletedProjectPages(ProjectService projects, PageRenderer pages) {
  private static final String PATH = "/-/deleted-projects";

  public void registerRoutes(Routes routes) {
    routes.get(PATH, AccessRule.SITE_ADMIN, this::showProjects);
    routes.post(PATH + "/{id}/restore", AccessRule.SITE_ADMIN, this::restoreProject);
  }

  private void showProjects(RequestContext request) {
    pages.render(
        request,
        "admin/deletedProjects",
        Map.of("projects", Slice.of(request, projects.streamDeletedProjects(request.principal()))));
  }

  private void restoreProject(RequestContext request) {
    Project restored =
        projects.restoreProject(
            request.principal(), request.pathParamAsLong("id"), request.requestId());
    pages.redirect(request, Urls.toProject(restored) + "/settings");
  }
}
