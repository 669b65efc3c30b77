package dev.legate.server.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.http.RequestContext;

/** Renders projects for one caller, with that caller's permissions. */
final class ProjectJson {
  private final GitHubJson json;
  private final Principal caller;
  private final CatalogView catalog;

  ProjectJson(RequestContext request, CatalogView catalog) {
    this.json = GitHubJson.from(request);
    this.caller = request.principal();
    this.catalog = catalog;
  }

  ObjectNode renderProject(Project project) {
    Permission permission = new ProjectPermissions(catalog).getPermission(caller, project);
    return json.renderRepository(project, catalog.requireAccount(project.getOwnerId()))
        .put("lifecycle", Ascii.toLowerCase(project.getLifecycle().name()))
        .set("permissions", GitHubJson.renderPermissions(permission));
  }
}
