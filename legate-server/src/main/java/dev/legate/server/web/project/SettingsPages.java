package dev.legate.server.web.project;

import com.google.common.collect.Maps;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.UpdateProject;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.ProjectService;
import dev.legate.server.catalog.ProtectionService;
import dev.legate.server.catalog.ProtectionService.Matches;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Urls;
import java.util.List;
import java.util.Map;

/** A project's general settings, members and branch protection. */
public final class SettingsPages {
  static final String PATH = "/{owner}/{repo}/settings";
  static final AccessRule RULE = AccessRule.project(Permission.ADMIN);

  private final Catalog catalog;
  private final ProjectService projects;
  private final ProtectionService protection;
  private final PageRenderer pages;

  public SettingsPages(
      Catalog catalog, ProjectService projects, ProtectionService protection, PageRenderer pages) {
    this.catalog = catalog;
    this.projects = projects;
    this.protection = protection;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get(PATH, RULE, request -> pages.render(request, "project/general", Map.of()));
    routes.post(PATH, RULE, this::updateProject);
    routes.post(PATH + "/archive", RULE, request -> setArchived(request, true));
    routes.post(PATH + "/unarchive", RULE, request -> setArchived(request, false));
    routes.post(PATH + "/delete", RULE, this::deleteProject);
    routes.get(PATH + "/members", RULE, this::showMembers);
    routes.post(PATH + "/members", RULE, this::setPermission);
    routes.get(PATH + "/protection", RULE, this::showRules);
    routes.post(PATH + "/protection", RULE, this::putRule);
    routes.post(PATH + "/protection/delete", RULE, this::deleteRule);
  }

  static String getSettingsUrl(RequestContext request, String suffix) {
    return Urls.toProject(request.access().project()) + "/settings" + suffix;
  }

  private void updateProject(RequestContext request) {
    Form form = Form.fromBody(request);
    UpdateProject.Builder update =
        UpdateProject.newBuilder()
            .setName(form.getTrimmed("name"))
            .setDescription(form.getTrimmed("description"))
            .setDefaultBranch(form.getTrimmed("default_branch"))
            .setVisibility(form.getChoice("visibility", ProjectPages.VISIBILITIES));
    Project updated = projects.updateProject(request.access(), update, request.requestId());
    pages.redirect(request, Urls.toProject(updated) + "/settings");
  }

  private void setArchived(RequestContext request, boolean archived) {
    projects.setArchived(
        request.access(), archived, UpdateProject.newBuilder(), request.requestId());
    pages.redirect(request, getSettingsUrl(request, ""));
  }

  private void deleteProject(RequestContext request) {
    String fullName = request.access().fullName();
    if (!Form.fromBody(request).getTrimmed("confirmation").equalsIgnoreCase(fullName)) {
      throw HttpError.invalid("Type " + fullName + " to confirm the deletion.");
    }
    projects.deleteProject(request.access(), request.requestId());
    pages.redirect(request, "/projects");
  }

  private void showMembers(RequestContext request) {
    Account owner = catalog.view().requireAccount(request.access().project().getOwnerId());
    pages.render(
        request,
        "project/members",
        Map.of("owner", owner, "members", projects.listMembers(request.access())));
  }

  private void setPermission(RequestContext request) {
    Form form = Form.fromBody(request);
    String name = form.getTrimmed("name");
    CatalogView view = catalog.syncView();
    long granteeId =
        form.get("kind").equals("team")
            ? view.requireTeam(request.access().project().getOwnerId(), name).getId()
            : view.requireUser(name).getId();
    Permission permission =
        form.has("remove")
            ? Permission.NONE
            : form.getChoice(
                "permission", List.of(Permission.READ, Permission.WRITE, Permission.ADMIN));
    projects.setPermission(request.access(), granteeId, permission, request.requestId());
    pages.redirect(request, getSettingsUrl(request, "/members"));
  }

  private void showRules(RequestContext request) {
    Map<ProtectionRule, Matches> rules =
        Maps.toMap(
            protection.listRules(request.access()),
            rule -> protection.listMatches(request.access(), rule));
    pages.render(request, "project/protection", Map.of("rules", rules));
  }

  private void putRule(RequestContext request) {
    Form form = Form.fromBody(request);
    ProtectionRule rule =
        ProtectionRule.newBuilder()
            .setPattern(form.getTrimmed("pattern"))
            .setRequiredApprovals(form.getInt("required_approvals"))
            .setRequireCodeOwners(form.has("require_code_owners"))
            .setAllowContributorApprovals(form.has("allow_contributor_approvals"))
            .addAllRequiredStatuses(form.getLines("required_statuses"))
            .build();
    protection.putRule(request.access(), rule, request.requestId());
    pages.redirect(request, getSettingsUrl(request, "/protection"));
  }

  private void deleteRule(RequestContext request) {
    protection.deleteRule(
        request.access(), Form.fromBody(request).get("pattern"), request.requestId());
    pages.redirect(request, getSettingsUrl(request, "/protection"));
  }
}
