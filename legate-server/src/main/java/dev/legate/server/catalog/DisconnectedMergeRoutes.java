package dev.legate.server.catalog;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.catalog.DisconnectedMerges;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.DisconnectedMergeService.ProjectSetting;
import dev.legate.server.catalog.DisconnectedMergeService.Setting;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** REST routes that allow and refuse merges during a cut. */
final class DisconnectedMergeRoutes {
  private static final String PROJECT_PATH =
      "/api/legate/v1/repos/{owner}/{repo}/disconnected-merges";
  private static final String ORGANIZATION_PATH = "/api/legate/v1/orgs/{org}/disconnected-merges";

  private record Body(
      @Nullable Boolean allowed, @JsonAlias("expiresAt") @Nullable String expiresAt) {}

  private final Catalog catalog;
  private final DisconnectedMergeService service;

  DisconnectedMergeRoutes(Catalog catalog, DisconnectedMergeService service) {
    this.catalog = catalog;
    this.service = service;
  }

  void register(Routes routes) {
    routes.get(PROJECT_PATH, AccessRule.projectMetadata(Permission.READ), this::showProject);
    routes.put(PROJECT_PATH, AccessRule.projectMetadata(Permission.ADMIN), this::updateProject);
    routes.get(ORGANIZATION_PATH, AUTHENTICATED, this::showOrganization);
    routes.put(ORGANIZATION_PATH, AUTHENTICATED, this::updateOrganization);
  }

  private void showProject(RequestContext request) {
    ProjectSetting setting = service.getProjectSetting(request.access());
    request.respond(
        toJson(setting.project()).<ObjectNode>set("organization", toJson(setting.organization())));
  }

  private void updateProject(RequestContext request) {
    service.setProjectExpiry(request.access(), readExpiry(request), request.requestId());
    showProject(request);
  }

  private void showOrganization(RequestContext request) {
    request.respond(
        toJson(service.getOrganizationSetting(request.principal(), getOrganizationId(request))));
  }

  private void updateOrganization(RequestContext request) {
    long organizationId = getOrganizationId(request);
    OrganizationService.requireOwner(catalog.syncView(), request.principal(), organizationId);
    service.setOrganizationExpiry(
        request.principal(), organizationId, readExpiry(request), request.requestId());
    showOrganization(request);
  }

  private long getOrganizationId(RequestContext request) {
    return catalog.syncView().requireOrganization(request.pathParam("org")).getId();
  }

  private static long readExpiry(RequestContext request) {
    Body body = request.readBody(Body.class);
    if (body.allowed() == null) {
      throw HttpError.invalid("allowed is required");
    }
    if (!body.allowed()) {
      return DisconnectedMerges.REFUSED;
    }
    return body.expiresAt() == null
        ? DisconnectedMerges.NO_EXPIRY
        : Parameters.parseTime("expires_at", body.expiresAt()).toInstant().toEpochMilli();
  }

  private static ObjectNode toJson(Setting setting) {
    return Json.object()
        .put("allowed", setting.allowed())
        .put("expires_at", Objects.toString(setting.expiresAt(), null));
  }
}
