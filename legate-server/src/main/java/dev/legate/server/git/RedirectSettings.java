package dev.legate.server.git;

import com.google.protobuf.BoolValue;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.catalog.OrganizationService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.function.Function;

/**
 * The users and organizations whose pushes this site redirects without the push option.
 *
 * <p>Off by default: no creation is refused during a cut, but the requested name does not exist
 * afterwards, so {@code git pull} fails. It suits those who accept that
 * (journal/creation-scopes.md).
 */
record RedirectSettings(Catalog catalog) {
  private static final String KEY_PREFIX = "push_redirect/";

  void registerRoutes(Routes routes) {
    registerRoutes(routes, "/api/legate/v1/user/push-redirect", RedirectSettings::getOwnAccountId);
    registerRoutes(routes, "/api/legate/v1/orgs/{org}/push-redirect", this::getOwnedOrganizationId);
  }

  boolean isEnabled(ProjectAccess access) {
    return isEnabled(access.principal().id()) || isEnabled(access.project().getOwnerId());
  }

  private boolean isEnabled(long accountId) {
    return catalog.syncSettings().find(KEY_PREFIX + accountId).isPresent();
  }

  private void registerRoutes(
      Routes routes, String path, Function<RequestContext, Long> getAccountId) {
    routes.get(
        path,
        AccessRule.AUTHENTICATED,
        request ->
            request.respond(Json.object().put("enabled", isEnabled(getAccountId.apply(request)))));
    routes.put(
        path,
        AccessRule.AUTHENTICATED,
        request -> setEnabled(request, getAccountId.apply(request), true));
    routes.delete(
        path,
        AccessRule.AUTHENTICATED,
        request -> setEnabled(request, getAccountId.apply(request), false));
  }

  private void setEnabled(RequestContext request, long accountId, boolean enabled) {
    LocalMutation.Builder mutation = LocalMutation.newBuilder().setKey(KEY_PREFIX + accountId);
    if (enabled) {
      mutation.setValue(BoolValue.of(true).toByteString());
    }
    catalog.writeSetting(request.principal().toActor(), mutation.build(), request.requestId());
    request.respondNoContent();
  }

  private static long getOwnAccountId(RequestContext request) {
    request.principal().requireScope(TokenScope.REPO);
    return request.principal().id();
  }

  private long getOwnedOrganizationId(RequestContext request) {
    CatalogView view = catalog.syncView();
    long id = view.requireOrganization(request.pathParam("org")).getId();
    OrganizationService.requireOwner(view, request.principal(), id);
    return id;
  }
}
