package dev.legate.server.web.organization;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Membership;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.catalog.DisconnectedMergeService;
import dev.legate.server.catalog.OrganizationService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The list of organizations, and each one's profile and members. */
public record OrganizationPages(
    Catalog catalog,
    OrganizationService organizations,
    DisconnectedMergeService disconnectedMerges,
    PageRenderer pages) {
  static final String PATH = "/organizations/{org}/settings";

  public record MemberRow(Account user, boolean isOwner) {}

  public void registerRoutes(Routes routes) {
    routes.get("/organizations", AUTHENTICATED, this::showOrganizations);
    routes.post("/-/organizations", AccessRule.SITE_ADMIN, this::createOrganization);
    routes.get(PATH + "/profile", AUTHENTICATED, this::showProfile);
    routes.post(PATH + "/profile", AUTHENTICATED, this::updateProfile);
    routes.get(PATH + "/people", AUTHENTICATED, this::showMembers);
    routes.post(PATH + "/people", AUTHENTICATED, this::updateMember);
    new TeamPages(this).registerRoutes(routes);
  }

  public static String getSettingsUrl(Account organization, String suffix) {
    return PATH.replace("{org}", organization.getLogin()) + suffix;
  }

  public static FormValues toFormValues(Account organization) {
    return new FormValues()
        .add("name", organization.getDisplayName())
        .add("permission", Permission.fromRole(organization.getMemberRole()));
  }

  Account getOrganization(RequestContext request) {
    return catalog.syncView().requireOrganization(request.pathParam("org"));
  }

  /** Refuses other callers before their input is read. */
  Account getOwnedOrganization(RequestContext request) {
    Account organization = getOrganization(request);
    OrganizationService.requireOwner(catalog.view(), request.principal(), organization.getId());
    return organization;
  }

  boolean canManage(RequestContext request, Account organization) {
    Principal caller = request.principal();
    return OrganizationService.isOwner(catalog.view(), caller, organization.getId())
        && caller.scopes().contains(TokenScope.ADMIN_ORG);
  }

  /** Returns the requested page of a team's members, or of all members if {@code teamId} is 0. */
  Slice<MemberRow> listMembers(RequestContext request, Account organization, long teamId) {
    Predicate<String> filter = Form.fromQuery(request).getFilter("q");
    return Slice.of(
        request,
        organizations
            .streamMembers(request.principal(), organization.getId(), teamId)
            .map(member ->
                new MemberRow(catalog.view().requireAccount(member.getUserId()), member.getAdmin()))
            .filter(row ->
                filter.test(row.user().getLogin()) || filter.test(row.user().getDisplayName())));
  }

  Membership.Builder identifyMembership(Account organization, Form form) {
    return Membership.newBuilder()
        .setOrganizationId(organization.getId())
        .setUserId(catalog.view().requireUser(form.getTrimmed("login")).getId());
  }

  private void showOrganizations(RequestContext request) {
    CatalogView view = catalog.syncView();
    Stream<Account> accounts =
        request.principal().isSiteAdmin()
            ? view.streamAccounts(0)
                .filter(account -> account.getType() == Account.Type.ORGANIZATION)
            : view.listMemberships(request.principal().id()).stream()
                .map(Membership::getOrganizationId)
                .distinct()
                .map(view::requireAccount);
    pages.render(
        request, "organization/list", Map.of("organizations", Slice.of(request, accounts)));
  }

  private void createOrganization(RequestContext request) {
    Form form = Form.fromBody(request);
    Account created =
        organizations.createOrganization(
            request.principal(),
            Account.newBuilder()
                .setLogin(form.getTrimmed("login"))
                .setDisplayName(form.getTrimmed("name"))
                .build(),
            form.getTrimmed("admin"),
            request.requestId());
    pages.redirect(request, getSettingsUrl(created, "/people"));
  }

  private void showProfile(RequestContext request) {
    Account organization = getOrganization(request);
    organizations.requireMember(request.principal(), organization.getId());
    pages.render(
        request,
        "organization/profile",
        Map.of(
            "disconnectedMerges",
            disconnectedMerges.toSetting(organization.getDisconnectedMergesUntilMillis()),
            "organization",
            organization,
            "canManage",
            canManage(request, organization)));
  }

  private void updateProfile(RequestContext request) {
    Account stored = getOwnedOrganization(request);
    Form form = toFormValues(stored).readChanges(request);
    Account updated =
        organizations.updateOrganization(
            request.principal(),
            stored.getId(),
            form.findChange("name", form::getTrimmed).orElse(null),
            form.findChange(
                    "permission", name -> form.getChoice(name, List.of(Permission.values())))
                .orElse(null),
            request.requestId());
    pages.redirect(request, getSettingsUrl(updated, "/profile"));
  }

  private void showMembers(RequestContext request) {
    Account organization = getOrganization(request);
    pages.render(
        request,
        "organization/people",
        Map.of(
            "organization", organization,
            "canManage", canManage(request, organization),
            "members", listMembers(request, organization, 0)));
  }

  private void updateMember(RequestContext request) {
    Account organization = getOwnedOrganization(request);
    Principal caller = request.principal();
    Form form = Form.fromBody(request);
    Membership membership =
        identifyMembership(organization, form).setAdmin(form.has("owner")).build();
    boolean isMember =
        catalog.view().findMembership(membership.getUserId(), organization.getId(), 0).isPresent();
    if (form.has("remove")) {
      organizations.deleteMembership(caller, membership, request.requestId());
    } else if (isMember == form.has("add")) {
      // Adding must not demote an owner, and an outdated page must not bring a member back.
      throw HttpError.invalid(
          "%s is %s a member."
              .formatted(form.getTrimmed("login"), isMember ? "already" : "no longer"));
    } else {
      organizations.putMembership(caller, membership, request.requestId());
    }
    boolean hasLeft = form.has("remove") && membership.getUserId() == caller.id();
    pages.redirect(request, hasLeft ? "/organizations" : getSettingsUrl(organization, "/people"));
  }
}
