package dev.legate.server.web.project;

import dev.legate.core.catalog.DisconnectedMerges;
import dev.legate.core.proto.Account;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.DisconnectedMergeService;
import dev.legate.server.catalog.OrganizationService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.organization.OrganizationPages;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import java.time.Duration;

/** The forms of a project and of an organization that allow and refuse merges during a cut. */
public record DisconnectedMergePages(
    Catalog catalog, DisconnectedMergeService service, PageRenderer pages) {
  public void registerRoutes(Routes routes) {
    routes.post(
        SettingsPages.PATH + "/disconnected-merges", SettingsPages.RULE, this::updateProject);
    routes.post(
        "/organizations/{org}/settings/profile/disconnected-merges",
        AccessRule.AUTHENTICATED,
        this::updateOrganization);
  }

  private void updateProject(RequestContext request) {
    service.setProjectExpiry(request.access(), readExpiry(request), request.requestId());
    pages.redirect(request, SettingsPages.getSettingsUrl(request, ""));
  }

  private void updateOrganization(RequestContext request) {
    Account organization = catalog.syncView().requireOrganization(request.pathParam("org"));
    OrganizationService.requireOwner(catalog.view(), request.principal(), organization.getId());
    service.setOrganizationExpiry(
        request.principal(), organization.getId(), readExpiry(request), request.requestId());
    pages.redirect(request, OrganizationPages.getSettingsUrl(organization, "/profile"));
  }

  private long readExpiry(RequestContext request) {
    Form form = Form.fromBody(request);
    return form.has("allow")
        ? service.computeExpiry(Duration.ofHours(form.getInt("hours")))
        : DisconnectedMerges.REFUSED;
  }
}
