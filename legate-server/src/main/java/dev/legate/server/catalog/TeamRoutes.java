package dev.legate.server.catalog;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.http.AccessRule.AUTHENTICATED;
import static java.util.Objects.requireNonNullElse;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateTeam;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** REST routes for teams, their members and their grants. */
final class TeamRoutes {
  private final Catalog catalog;
  private final OrganizationService organizations;
  private final ProjectService projects;
  private final ProjectResponses responses;

  private record TeamSettings(
      @Nullable String name, @Nullable String description, @Nullable String externalGroup) {}

  private record GrantUpdate(@Nullable String permission) {}

  TeamRoutes(
      Catalog catalog,
      OrganizationService organizations,
      ProjectService projects,
      ProjectResponses responses) {
    this.catalog = catalog;
    this.organizations = organizations;
    this.projects = projects;
    this.responses = responses;
  }

  void register(Routes routes) {
    routes.get("/api/v3/user/teams", AUTHENTICATED, this::listOwnTeams);
    routes.get("/api/v3/orgs/{org}/teams", AUTHENTICATED, this::listTeams);
    routes.post("/api/v3/orgs/{org}/teams", AUTHENTICATED, this::createTeam);
    registerTeam(routes, "/api/v3/orgs/{org}/teams/{team_slug}");
    registerTeam(routes, "/api/v3/organizations/{org_id}/team/{team_id}");
  }

  private void registerTeam(Routes routes, String team) {
    routes.get(team, AUTHENTICATED, request -> respondTeam(request, 200, getTeam(request)));
    routes.patch(team, AUTHENTICATED, this::updateTeam);
    routes.delete(team, AUTHENTICATED, this::deleteTeam);
    routes.get(team + "/members", AUTHENTICATED, this::listMembers);
    routes.get(team + "/memberships/{username}", AUTHENTICATED, this::getMembership);
    routes.put(team + "/memberships/{username}", AUTHENTICATED, this::putMembership);
    routes.delete(team + "/memberships/{username}", AUTHENTICATED, this::deleteMembership);
    routes.get(team + "/repos", AUTHENTICATED, this::listProjects);

    AccessRule projectAdmin = AccessRule.projectMetadata(Permission.ADMIN);
    routes.put(team + "/repos/{owner}/{repo}", projectAdmin, this::putGrant);
    routes.delete(
        team + "/repos/{owner}/{repo}",
        projectAdmin,
        request -> setGrant(request, Permission.NONE));
  }

  private void listOwnTeams(RequestContext request) {
    CatalogView view = catalog.syncView();
    AccountJson json = new AccountJson(request);
    request.respondPage(
        view.listMemberships(request.principal().id()).stream()
            .flatMap(membership -> view.findTeam(membership.getTeamId()).stream()),
        team -> json.renderFullTeam(view, team));
  }

  private void listTeams(RequestContext request) {
    Account organization = getOrganization(request);
    AccountJson json = new AccountJson(request);
    request.respondPage(
        organizations.listTeams(request.principal(), organization.getId()),
        team -> json.renderTeam(organization, team));
  }

  private void createTeam(RequestContext request) {
    TeamSettings body = readSettings(request);
    Team team =
        Team.newBuilder()
            .setOrganizationId(getOrganization(request).getId())
            .setName(nullToEmpty(body.name()))
            .setDescription(nullToEmpty(body.description()))
            .setExternalGroup(nullToEmpty(body.externalGroup()))
            .build();
    respondTeam(
        request, 201, organizations.createTeam(request.principal(), team, request.requestId()));
  }

  private void updateTeam(RequestContext request) {
    TeamSettings body = readSettings(request);
    UpdateTeam.Builder update = UpdateTeam.newBuilder();
    Optional.ofNullable(body.name()).ifPresent(update::setName);
    Optional.ofNullable(body.description()).ifPresent(update::setDescription);
    Optional.ofNullable(body.externalGroup()).ifPresent(update::setExternalGroup);
    respondTeam(
        request,
        200,
        organizations.updateTeam(
            request.principal(),
            findRepeatedTeam(request).orElseGet(() -> getTeam(request)),
            update,
            request.requestId()));
  }

  private void deleteTeam(RequestContext request) {
    organizations.deleteTeam(
        request.principal(),
        findRepeatedTeam(request).orElseGet(() -> getTeam(request)),
        request.requestId());
    request.respondNoContent();
  }

  private void listMembers(RequestContext request) {
    Team team = getTeam(request);
    // Teams have no maintainers.
    boolean includesMembers =
        Parameters.readChoice(
                request, "role", Map.of("all", true, "member", true, "maintainer", false))
            .orElse(true);
    GitHubJson json = GitHubJson.from(request);
    request.respondPage(
        organizations
            .streamMembers(request.principal(), team.getOrganizationId(), team.getId())
            .filter(_ -> includesMembers),
        member -> json.renderUser(catalog.view().requireAccount(member.getUserId())));
  }

  private void getMembership(RequestContext request) {
    Membership key = identifyMembership(request);
    if (organizations
        .findMembership(
            request.principal(), key.getUserId(), key.getOrganizationId(), key.getTeamId())
        .isEmpty()) {
      throw HttpError.notFound("The user is not a member of the team");
    }
    respondMembership(request);
  }

  private void putMembership(RequestContext request) {
    organizations.putMembership(
        request.principal(), identifyMembership(request), request.requestId());
    respondMembership(request);
  }

  private void deleteMembership(RequestContext request) {
    organizations.deleteMembership(
        request.principal(), identifyMembership(request), request.requestId());
    request.respondNoContent();
  }

  private void listProjects(RequestContext request) {
    Team team = getTeam(request);
    ProjectPermissions permissions = new ProjectPermissions(catalog.view());
    responses.respondPage(
        request,
        catalog
            .view()
            .streamGrantedProjects(team.getId())
            .filter(project ->
                permissions.getPermission(request.principal(), project) != Permission.NONE));
  }

  private void putGrant(RequestContext request) {
    setGrant(
        request,
        Permission.parse(
            requireNonNullElse(request.readBody(GrantUpdate.class).permission(), "pull")));
  }

  private void setGrant(RequestContext request, Permission permission) {
    projects.setPermission(
        request.access(), getTeam(request).getId(), permission, request.requestId());
    request.respondNoContent();
  }

  private void respondTeam(RequestContext request, int status, Team team) {
    request.respond(status, new AccountJson(request).renderFullTeam(catalog.view(), team));
  }

  private static void respondMembership(RequestContext request) {
    request.respond(
        Json.object()
            .put("url", request.baseUrl() + request.http().path())
            .put("role", "member")
            .put("state", "active"));
  }

  private Membership identifyMembership(RequestContext request) {
    Team team = getTeam(request);
    return Membership.newBuilder()
        .setOrganizationId(team.getOrganizationId())
        .setTeamId(team.getId())
        .setUserId(catalog.view().requireUser(request.pathParam("username")).getId())
        .build();
  }

  /** Returns the team that an earlier attempt of the request renamed or deleted. */
  private Optional<Team> findRepeatedTeam(RequestContext request) {
    return catalog
        .findEarlierChange(request.requestId(), CatalogChange.EntityCase.TEAM)
        .map(CatalogChange::getTeam);
  }

  private Team getTeam(RequestContext request) {
    if (request.http().pathParamMap().containsKey("team_slug")) {
      return organizations.getTeam(
          request.principal(), getOrganization(request).getId(), request.pathParam("team_slug"));
    }
    return organizations.listTeams(request.principal(), request.pathParamAsLong("org_id")).stream()
        .filter(team -> team.getId() == request.pathParamAsLong("team_id"))
        .findFirst()
        .orElseThrow(() -> HttpError.notFound("Team not found"));
  }

  private Account getOrganization(RequestContext request) {
    return catalog.syncView().requireOrganization(request.pathParam("org"));
  }

  private static TeamSettings readSettings(RequestContext request) {
    Parameters.rejectFields(
        request, "maintainers", "repo_names", "parent_team_id", "parent_team_slug", "ldap_dn");
    Parameters.rejectFieldValue(request, "secret", List.of("privacy"));
    return request.readBody(TeamSettings.class);
  }
}
