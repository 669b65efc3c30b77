package dev.legate.server.catalog;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.http.AccessRule.AUTHENTICATED;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Membership;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** REST routes for organizations and their members. */
final class OrganizationRoutes {
  private final Catalog catalog;
  private final OrganizationService organizations;

  private record NewOrganization(
      @Nullable String login, @Nullable String admin, @Nullable String profileName) {}

  private record OrganizationUpdate(
      @Nullable String name, @Nullable String defaultRepositoryPermission) {}

  private record MembershipUpdate(@Nullable String role) {}

  OrganizationRoutes(Catalog catalog, OrganizationService organizations) {
    this.catalog = catalog;
    this.organizations = organizations;
  }

  void register(Routes routes) {
    routes.post("/api/v3/admin/organizations", AccessRule.SITE_ADMIN, this::createOrganization);
    routes.get("/api/v3/organizations", AUTHENTICATED, this::listOrganizations);
    routes.get("/api/v3/user/orgs", AUTHENTICATED, this::listOwnOrganizations);

    String organization = "/api/v3/orgs/{org}";
    routes.get(
        organization,
        AUTHENTICATED,
        request ->
            request.respond(new AccountJson(request).renderOrganization(getOrganization(request))));
    routes.patch(organization, AUTHENTICATED, this::updateOrganization);
    routes.get(organization + "/members", AUTHENTICATED, this::listMembers);
    routes.get(organization + "/members/{username}", AUTHENTICATED, this::checkMembership);
    routes.delete(organization + "/members/{username}", AUTHENTICATED, this::deleteMembership);
    routes.get(
        organization + "/memberships/{username}",
        AUTHENTICATED,
        request -> respondMembership(request, getMembership(request)));
    routes.put(organization + "/memberships/{username}", AUTHENTICATED, this::putMembership);
    routes.delete(organization + "/memberships/{username}", AUTHENTICATED, this::deleteMembership);
  }

  private void createOrganization(RequestContext request) {
    NewOrganization body = request.readBody(NewOrganization.class);
    Account created =
        organizations.createOrganization(
            request.principal(),
            Account.newBuilder()
                .setLogin(nullToEmpty(body.login()))
                .setDisplayName(nullToEmpty(body.profileName()))
                .build(),
            requireNonNullElse(body.admin(), request.principal().login()),
            request.requestId());
    request.respond(201, new AccountJson(request).renderOrganization(created));
  }

  private void listOrganizations(RequestContext request) {
    request.respondPage(
        catalog
            .syncView()
            .streamAccounts(Parameters.readSinceId(request))
            .filter(account -> account.getType() == Account.Type.ORGANIZATION),
        new AccountJson(request)::renderOrganization);
  }

  private void listOwnOrganizations(RequestContext request) {
    CatalogView view = catalog.syncView();
    request.respondPage(
        view.listMemberships(request.principal().id()).stream()
            .map(Membership::getOrganizationId)
            .distinct()
            .map(view::requireAccount),
        new AccountJson(request)::renderOrganization);
  }

  private void updateOrganization(RequestContext request) {
    Parameters.rejectFieldValue(
        request,
        "false",
        List.of(
            "members_can_create_repositories",
            "members_can_create_internal_repositories",
            "members_can_create_private_repositories"));
    Parameters.rejectFieldValue(
        request, "none", List.of("members_allowed_repository_creation_type"));
    Parameters.rejectFields(request, "web_commit_signoff_required");
    OrganizationUpdate body = request.readBody(OrganizationUpdate.class);
    String permission = body.defaultRepositoryPermission();
    Account updated =
        organizations.updateOrganization(
            request.principal(),
            getOrganization(request).getId(),
            body.name(),
            permission == null ? null : Permission.parse(permission),
            request.requestId());
    request.respond(new AccountJson(request).renderOrganization(updated));
  }

  private void listMembers(RequestContext request) {
    // Second factors are the identity provider's concern.
    Parameters.readChoice(request, "filter", List.of("all"));
    String role =
        Parameters.readChoice(request, "role", List.of("all", "admin", "member")).orElse("all");
    GitHubJson json = GitHubJson.from(request);
    request.respondPage(
        organizations
            .streamMembers(request.principal(), getOrganization(request).getId(), 0)
            .filter(member -> role.equals("all") || member.getAdmin() == isAdminRole(role)),
        member -> json.renderUser(catalog.view().requireAccount(member.getUserId())));
  }

  private void checkMembership(RequestContext request) {
    getMembership(request);
    request.respondNoContent();
  }

  private void putMembership(RequestContext request) {
    String role = requireNonNullElse(request.readBody(MembershipUpdate.class).role(), "member");
    Membership membership = identifyMembership(request).setAdmin(isAdminRole(role)).build();
    organizations.putMembership(request.principal(), membership, request.requestId());
    respondMembership(request, membership);
  }

  private void deleteMembership(RequestContext request) {
    organizations.deleteMembership(
        request.principal(), identifyMembership(request).build(), request.requestId());
    request.respondNoContent();
  }

  private void respondMembership(RequestContext request, Membership membership) {
    CatalogView view = catalog.view();
    request.respond(
        new AccountJson(request)
            .renderMembership(
                view.requireAccount(membership.getOrganizationId()),
                view.requireAccount(membership.getUserId()),
                membership));
  }

  @CanIgnoreReturnValue
  private Membership getMembership(RequestContext request) {
    Membership.Builder key = identifyMembership(request);
    return organizations
        .findMembership(request.principal(), key.getUserId(), key.getOrganizationId(), 0)
        .orElseThrow(() -> HttpError.notFound("The user is not a member of the organization"));
  }

  private Membership.Builder identifyMembership(RequestContext request) {
    return Membership.newBuilder()
        .setOrganizationId(getOrganization(request).getId())
        .setUserId(catalog.view().requireUser(request.pathParam("username")).getId());
  }

  private Account getOrganization(RequestContext request) {
    return catalog.syncView().requireOrganization(request.pathParam("org"));
  }

  private static boolean isAdminRole(String role) {
    return switch (Ascii.toLowerCase(role)) {
      case "admin" -> true;
      case "member" -> false;
      default -> throw HttpError.invalid("role must be admin or member: " + role);
    };
  }
}
