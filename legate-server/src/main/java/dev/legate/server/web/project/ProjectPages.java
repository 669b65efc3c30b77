package dev.legate.server.web.project;

import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.catalog.ProjectService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.GerritUrls;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The list of projects and the form that creates one. */
public final class ProjectPages {
  /** The first is the default. */
  static final List<Project.Visibility> VISIBILITIES =
      List.of(Project.Visibility.PRIVATE, Project.Visibility.INTERNAL);

  private static final int MAX_USER_OPTION_COUNT = 10;

  private final Catalog catalog;
  private final ProjectService projects;
  private final PageRenderer pages;

  public ProjectPages(Catalog catalog, ProjectService projects, PageRenderer pages) {
    this.catalog = catalog;
    this.projects = projects;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    AccessRule rule = AccessRule.AUTHENTICATED;
    routes.get("/projects", rule, this::showProjects);
    routes.get("/new", rule, this::showCreationForm);
    routes.post("/new", rule, this::createProject);
    routes.get("/{login}", rule, this::showOwner);
    routes.get(
        "/{owner}/{repo}/user-options",
        AccessRule.projectMetadata(Permission.WRITE),
        this::showUserOptions);
  }

  private void showProjects(RequestContext request) {
    Predicate<String> query = Form.fromQuery(request).getFilter("q");
    Stream<Project> matches =
        projects
            .streamProjects(request.principal())
            .filter(project ->
                query.test(CatalogNames.formatFullName(project))
                    || query.test(project.getDescription()));
    pages.render(request, "project/list", Map.of("projects", Slice.of(request, matches)));
  }

  private void showOwner(RequestContext request) {
    String name = request.pathParam("login");
    if (name.matches("\\d{1,9}") && catalog.view().findAccount(name).isEmpty()) {
      // Gerrit's short address of a change.
      pages.redirect(request, Urls.addParameter(GerritUrls.LOOKUP_PATH, "number", name));
      return;
    }
    String login = catalog.view().requireAccount(name).getLogin();
    pages.redirect(request, Urls.addParameter("/projects", "q", login + "/"));
  }

  /** Completes the name of a reviewer. */
  private void showUserOptions(RequestContext request) {
    Predicate<String> query = Form.fromQuery(request).getFilter("q");
    List<Account> users =
        new ProjectPermissions(catalog.view())
            .streamCollaborators(request.access().project())
            .filter(user -> query.test(user.getLogin()) || query.test(user.getDisplayName()))
            .limit(MAX_USER_OPTION_COUNT)
            .toList();
    pages.render(request, "review/userOptions", Map.of("users", users));
  }

  private void showCreationForm(RequestContext request) {
    CatalogView view = catalog.view();
    List<String> organizations =
        view.listMemberships(request.principal().id()).stream()
            .filter(membership -> membership.getTeamId() == 0)
            .map(membership -> view.requireAccount(membership.getOrganizationId()).getLogin())
            .toList();
    pages.render(request, "project/create", Map.of("organizations", organizations));
  }

  private void createProject(RequestContext request) {
    Form form = Form.fromBody(request);
    Project settings =
        Project.newBuilder()
            .setOwnerLogin(form.getTrimmed("owner"))
            .setName(form.getTrimmed("name"))
            .setDescription(form.getTrimmed("description"))
            .setDefaultBranch(form.getTrimmed("default_branch"))
            .setVisibility(form.getChoice("visibility", VISIBILITIES))
            .build();
    ProjectAccess created =
        projects.createProject(request.principal(), settings, request.requestId());
    pages.redirect(request, Urls.toProject(created.project()));
  }
}
