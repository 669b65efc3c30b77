package dev.legate.server.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** REST routes for the users and teams that have access to a project. */
final class CollaboratorRoutes {
  private final Catalog catalog;
  private final ProjectService projects;

  private record GrantUpdate(@Nullable String permission) {}

  CollaboratorRoutes(Catalog catalog, ProjectService projects) {
    this.catalog = catalog;
    this.projects = projects;
  }

  void register(Routes routes) {
    String project = "/api/v3/repos/{owner}/{repo}";
    String collaborator = project + "/collaborators/{username}";
    AccessRule read = AccessRule.projectMetadata(Permission.READ);
    AccessRule admin = AccessRule.projectMetadata(Permission.ADMIN);
    routes.get(project + "/teams", read, this::listTeams);
    routes.get(project + "/collaborators", read, this::listCollaborators);
    routes.get(collaborator, read, this::checkCollaborator);
    routes.put(collaborator, admin, this::putCollaborator);
    routes.delete(collaborator, admin, request -> setPermission(request, Permission.NONE));
    routes.get(collaborator + "/permission", read, this::getPermission);
  }

  private void listTeams(RequestContext request) {
    AccountJson json = new AccountJson(request);
    CatalogView view = catalog.view();
    Account owner = view.requireAccount(request.access().project().getOwnerId());
    request.respondPage(
        projects.listMembers(request.access()).stream().filter(ProjectService.Member::team),
        member ->
            json.renderTeam(owner, view.requireTeam(member.id()))
                .put("permission", formatTeamPermission(member.permission())));
  }

  private void listCollaborators(RequestContext request) {
    CatalogView view = catalog.syncView();
    Project project = request.access().project();
    Predicate<Account> filter =
        switch (request.queryParam("affiliation").orElse("all")) {
          case "all" -> _ -> true;
          case "direct" ->
              user -> view.getGrantedRole(project.getId(), user.getId()) != Grant.Role.NONE;
          case "outside" ->
              user -> view.findMembership(user.getId(), project.getOwnerId(), 0).isEmpty();
          default -> throw HttpError.invalid("affiliation must be all, direct or outside");
        };
    // The names and levels of GitHubJson.renderPermissions.
    Permission minimum =
        Parameters.readChoice(
                request,
                "permission",
                Map.of(
                    "pull",
                    Permission.READ,
                    "triage",
                    Permission.WRITE,
                    "push",
                    Permission.WRITE,
                    "maintain",
                    Permission.ADMIN,
                    "admin",
                    Permission.ADMIN))
            .orElse(Permission.NONE);
    ProjectPermissions permissions = new ProjectPermissions(view);
    request.respondPage(
        permissions
            .streamCollaborators(project)
            .filter(filter)
            .filter(user ->
                minimum == Permission.NONE
                    || permissions.getPermission(user, project).includes(minimum)),
        user -> renderCollaborator(request, user));
  }

  private void checkCollaborator(RequestContext request) {
    long userId = getUser(request).getId();
    if (new ProjectPermissions(catalog.view())
        .streamCollaborators(request.access().project())
        .noneMatch(user -> user.getId() == userId)) {
      throw HttpError.notFound("The user is not a collaborator");
    }
    request.respondNoContent();
  }

  private void putCollaborator(RequestContext request) {
    setPermission(
        request,
        Permission.parse(
            requireNonNullElse(request.readBody(GrantUpdate.class).permission(), "push")));
  }

  private void setPermission(RequestContext request, Permission permission) {
    projects.setPermission(
        request.access(), getUser(request).getId(), permission, request.requestId());
    request.respondNoContent();
  }

  private void getPermission(RequestContext request) {
    ObjectNode user = renderCollaborator(request, getUser(request));
    String role = user.path("role_name").asText();
    request.respond(Json.object().put("permission", role).put("role_name", role).set("user", user));
  }

  private ObjectNode renderCollaborator(RequestContext request, Account user) {
    Permission permission =
        new ProjectPermissions(catalog.view()).getPermission(user, request.access().project());
    return GitHubJson.from(request)
        .renderUser(user)
        .put("role_name", permission.toString())
        .set("permissions", GitHubJson.renderPermissions(permission));
  }

  private Account getUser(RequestContext request) {
    return catalog.syncView().requireUser(request.pathParam("username"));
  }

  private static String formatTeamPermission(Permission permission) {
    return switch (permission) {
      case READ -> "pull";
      case WRITE -> "push";
      case NONE, ADMIN -> permission.toString();
    };
  }
}
