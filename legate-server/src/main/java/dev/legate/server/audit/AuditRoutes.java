package dev.legate.server.audit;

import static com.google.common.base.Strings.nullToEmpty;

import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;

/** REST routes for the audit log. */
final class AuditRoutes {
  private AuditRoutes() {}

  static void register(Routes routes, AuditLog log) {
    routes.get(
        "/api/legate/v1/audit-log",
        AccessRule.SITE_ADMIN,
        request ->
            respondPage(
                request,
                log.listInstallationEntries(request.principal(), AuditLog.Query.from(request))));
    routes.get(
        "/api/legate/v1/repos/{owner}/{repo}/audit-log",
        AccessRule.project(Permission.ADMIN),
        request ->
            respondPage(
                request, log.listProjectEntries(request.access(), AuditLog.Query.from(request))));
  }

  private static void respondPage(RequestContext request, AuditLog.Page page) {
    if (page.next().isPresent()) {
      AuditLog.Start next = page.next().get();
      String otherParameters =
          ("&" + nullToEmpty(request.http().queryString()))
              .replaceAll("&(catalog_)?before=[^&]*|&$", "");
      String url =
          request.baseUrl()
              + request.http().path()
              + "?before=%d&catalog_before=%d".formatted(next.before(), next.catalogBefore())
              + otherParameters;
      request.http().header("Link", "<" + url + ">; rel=\"next\"");
    }
    request.respond(page.entries());
  }
}
