package dev.legate.server.web.organization;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;
import static dev.legate.server.web.organization.OrganizationPages.getSettingsUrl;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateTeam;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.catalog.OrganizationService;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.util.List;
import java.util.Map;

/** An organization's teams and their members. */
public final class TeamPages {
  private static final String PATH = OrganizationPages.PATH + "/teams";

  private final OrganizationPages parent;
  private final OrganizationService organizations;
  private final PageRenderer pages;

  TeamPages(OrganizationPages parent) {
    this.parent = parent;
    organizations = parent.organizations();
    pages = parent.pages();
  }

  public static String getTeamUrl(Account organization, Team team) {
    return getSettingsUrl(organization, "/teams/" + team.getSlug());
  }

  public static FormValues toFormValues(Team team) {
    return new FormValues()
        .add("name", team.getName())
        .add("description", team.getDescription())
        .add("external_group", team.getExternalGroup());
  }

  void registerRoutes(Routes routes) {
    routes.get(PATH, AUTHENTICATED, this::showTeams);
    routes.post(PATH, AUTHENTICATED, this::createTeam);
    routes.get(PATH + "/{team_slug}", AUTHENTICATED, this::showTeam);
    routes.post(PATH + "/{team_slug}", AUTHENTICATED, this::updateTeam);
    routes.post(PATH + "/{team_slug}/people", AUTHENTICATED, this::updateMember);
    routes.post(PATH + "/{team_slug}/delete", AUTHENTICATED, this::deleteTeam);
  }

  private void showTeams(RequestContext request) {
    Account organization = parent.getOrganization(request);
    List<Team> teams = organizations.listTeams(request.principal(), organization.getId());
    pages.render(
        request,
        "organization/teams",
        Map.of(
            "organization", organization,
            "canManage", parent.canManage(request, organization),
            "teams", Slice.of(request, teams.stream())));
  }

  private void createTeam(RequestContext request) {
    Account organization = parent.getOwnedOrganization(request);
    Form form = Form.fromBody(request);
    Team team =
        Team.newBuilder()
            .setOrganizationId(organization.getId())
            .setName(form.getTrimmed("name"))
            .setDescription(form.getTrimmed("description"))
            .setExternalGroup(form.getTrimmed("external_group"))
            .build();
    Team created = organizations.createTeam(request.principal(), team, request.requestId());
    pages.redirect(request, getTeamUrl(organization, created));
  }

  private void showTeam(RequestContext request) {
    Account organization = parent.getOrganization(request);
    Team team = getTeam(request, organization);
    CatalogView view = parent.catalog().view();
    ProjectPermissions permissions = new ProjectPermissions(view);
    List<Project> projects =
        view.streamGrantedProjects(team.getId())
            .filter(project ->
                permissions.getPermission(request.principal(), project) != Permission.NONE)
            .limit(Slice.SIZE + 1)
            .toList();
    pages.render(
        request,
        "organization/team",
        Map.of(
            "organization", organization,
            "canManage", parent.canManage(request, organization),
            "team", team,
            "members", parent.listMembers(request, organization, team.getId()),
            "projects", projects));
  }

  private void updateTeam(RequestContext request) {
    Account organization = parent.getOwnedOrganization(request);
    Team stored = getTeam(request, organization);
    Form form = toFormValues(stored).readChanges(request);
    UpdateTeam.Builder update = UpdateTeam.newBuilder();
    form.findChange("name", form::getTrimmed).ifPresent(update::setName);
    form.findChange("description", form::getTrimmed).ifPresent(update::setDescription);
    form.findChange("external_group", form::getTrimmed).ifPresent(update::setExternalGroup);
    Team updated =
        organizations.updateTeam(request.principal(), stored, update, request.requestId());
    pages.redirect(request, getTeamUrl(organization, updated));
  }

  private void updateMember(RequestContext request) {
    Account organization = parent.getOwnedOrganization(request);
    Team team = getTeam(request, organization);
    Form form = Form.fromBody(request);
    Membership membership =
        parent.identifyMembership(organization, form).setTeamId(team.getId()).build();
    if (form.has("remove")) {
      organizations.deleteMembership(request.principal(), membership, request.requestId());
    } else {
      organizations.putMembership(request.principal(), membership, request.requestId());
    }
    pages.redirect(request, getTeamUrl(organization, team));
  }

  private void deleteTeam(RequestContext request) {
    Account organization = parent.getOwnedOrganization(request);
    organizations.deleteTeam(
        request.principal(), getTeam(request, organization), request.requestId());
    pages.redirect(request, getSettingsUrl(organization, "/teams"));
  }

  private Team getTeam(RequestContext request, Account organization) {
    return organizations.getTeam(
        request.principal(), organization.getId(), request.pathParam("team_slug"));
  }
}
