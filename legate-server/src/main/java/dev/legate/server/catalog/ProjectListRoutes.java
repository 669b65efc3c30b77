package dev.legate.server.catalog;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** REST routes that list and search the projects that the caller can read. */
final class ProjectListRoutes {
  private final Catalog catalog;
  private final ProjectService projects;

  ProjectListRoutes(Catalog catalog, ProjectService projects) {
    this.catalog = catalog;
    this.projects = projects;
  }

  void register(Routes routes) {
    routes.get(
        "/api/v3/user/repos",
        AUTHENTICATED,
        request -> respondProjects(request, projects.streamProjects(request.principal())));
    routes.get("/api/v3/users/{login}/repos", AUTHENTICATED, this::listByOwner);
    routes.get("/api/v3/orgs/{login}/repos", AUTHENTICATED, this::listByOwner);
    routes.get("/api/v3/repositories", AUTHENTICATED, this::listById);
    routes.get("/api/v3/search/repositories", AUTHENTICATED, this::searchProjects);
  }

  private void listByOwner(RequestContext request) {
    Account owner = catalog.syncView().requireAccount(request.pathParam("login"));
    respondProjects(request, projects.streamProjects(request.principal(), owner));
  }

  private void listById(RequestContext request) {
    long sinceId = QueryParameters.readSince(request);
    // Sorting what a user can read is far cheaper than checking the permission in every project.
    respondProjects(
        request,
        request.principal().isSiteAdmin()
            ? catalog
                .syncView()
                .streamProjectsById(sinceId)
                .filter(project -> project.getLifecycle() != Project.Lifecycle.DELETED)
            : projects
                .streamProjects(request.principal())
                .filter(project -> project.getId() > sinceId)
                .sorted(Comparator.comparingLong(Project::getId)));
  }

  private void searchProjects(RequestContext request) {
    String query = request.queryParam("q").orElseThrow(() -> HttpError.invalid("q is required"));
    List<Project> matches =
        projects.streamProjects(request.principal()).filter(ProjectQuery.parse(query)).toList();
    PageRequest page = request.page();
    ProjectJson json = new ProjectJson(request, catalog.view());
    ObjectNode result =
        Json.object().put("total_count", matches.size()).put("incomplete_results", false);
    matches.stream()
        .skip(page.offset())
        .limit(page.size())
        .map(project -> json.renderProject(project).put("score", 1))
        .forEach(result.putArray("items")::add);
    request.setPageLinks(matches.size());
    request.respond(result);
  }

  private void respondProjects(RequestContext request, Stream<Project> readable) {
    request.respondPage(
        readable.filter(parseFilter(request)),
        new ProjectJson(request, catalog.view())::renderProject);
  }

  private static Predicate<Project> parseFilter(RequestContext request) {
    String type =
        request.queryParam("type").or(() -> request.queryParam("visibility")).orElse("all");
    return switch (type) {
      case "all", "sources" -> _ -> true;
      case "forks" -> _ -> false;
      case "owner" -> project -> project.getOwnerId() == request.principal().id();
      case "member" -> project -> project.getOwnerId() != request.principal().id();
      case "private", "internal", "public" -> ProjectQuery.parse("is:" + type);
      default -> throw HttpError.invalid("Unknown repository type: " + type);
    };
  }
}
