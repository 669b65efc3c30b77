package dev.legate.server.web.admin;

import dev.legate.server.audit.AuditLog;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.PageRenderer;
import java.util.Map;

/** The audit logs of the installation and of each project. */
public final class AuditPages {
  private final AuditLog log;
  private final PageRenderer pages;

  public AuditPages(AuditLog log, PageRenderer pages) {
    this.log = log;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get("/-/audit", AccessRule.SITE_ADMIN, this::showInstallationLog);
    routes.get(
        "/{owner}/{repo}/settings/audit",
        AccessRule.project(Permission.ADMIN),
        this::showProjectLog);
  }

  private void showInstallationLog(RequestContext request) {
    pages.render(
        request,
        "admin/audit",
        Map.of(
            "log", log.listInstallationEntries(request.principal(), AuditLog.Query.from(request))));
  }

  private void showProjectLog(RequestContext request) {
    pages.render(
        request,
        "project/audit",
        Map.of("log", log.listProjectEntries(request.access(), AuditLog.Query.from(request))));
  }
}
