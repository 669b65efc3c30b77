package dev.legate.server.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.legate.federation.placement.LeaseDefaults;
import dev.legate.federation.proto.LeaseDefault;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sites that own scopes by default in an organization's projects. */
final class LeaseDefaultRoutes {
  private static final String PATH = SiteModule.API_PATH + "/orgs/{org}/lease-defaults";

  private record DefaultBody(@Nullable String scope, @Nullable String site, boolean pinned) {}

  private final LeaseDefaults defaults;
  private final Catalog catalog;

  LeaseDefaultRoutes(LeaseDefaults defaults, Catalog catalog) {
    this.defaults = defaults;
    this.catalog = catalog;
  }

  void register(Routes routes) {
    routes.get(PATH, AccessRule.SITE_ADMIN, this::listDefaults);
    routes.put(PATH, AccessRule.SITE_ADMIN, this::putDefault);
    routes.delete(PATH, AccessRule.SITE_ADMIN, this::deleteDefault);
  }

  private void listDefaults(RequestContext request) {
    List<LeaseDefault> listed = defaults.list(getOrganizationId(request));
    catalog.requireUnrevoked(request.principal().toActor());
    request.respond(listed.stream().map(LeaseDefaultRoutes::toJson).toList());
  }

  private void putDefault(RequestContext request) {
    DefaultBody body = request.readBody(DefaultBody.class);
    String site = Strings.nullToEmpty(body.site());
    if (site.isEmpty()) {
      throw HttpError.invalid("site is required");
    }
    LeaseDefault leaseDefault =
        LeaseDefault.newBuilder()
            .setOrganizationId(getOrganizationId(request))
            .setScope(LeaseRoutes.parseScope(body.scope()))
            .setSite(site)
            .setPinned(body.pinned())
            .setRequestId(request.requestId())
            .setActor(request.principal().toActor())
            .build();
    defaults.put(leaseDefault);
    request.respond(toJson(leaseDefault));
  }

  private void deleteDefault(RequestContext request) {
    defaults.put(
        LeaseDefault.newBuilder()
            .setOrganizationId(getOrganizationId(request))
            .setScope(LeaseRoutes.readScopeParam(request))
            .setRequestId(request.requestId())
            .setActor(request.principal().toActor())
            .build());
    request.respondNoContent();
  }

  private long getOrganizationId(RequestContext request) {
    return catalog.syncView().requireOrganization(request.pathParam("org")).getId();
  }

  private static ObjectNode toJson(LeaseDefault leaseDefault) {
    return Json.object()
        .put("scope", leaseDefault.getScope())
        .put("site", leaseDefault.getSite())
        .put("pinned", leaseDefault.getPinned());
  }
}
