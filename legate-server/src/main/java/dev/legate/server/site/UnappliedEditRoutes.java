package dev.legate.server.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.rescue.RescueContext;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.time.Instant;
import java.util.Comparator;

/** The writes that a rescue did not apply, which an administrator can repeat. */
final class UnappliedEditRoutes {
  private static final String PATH = SiteModule.API_PATH + "/unapplied-edits";

  private final Catalog catalog;

  UnappliedEditRoutes(Catalog catalog) {
    this.catalog = catalog;
  }

  void register(Routes routes) {
    routes.get(PATH, AccessRule.SITE_ADMIN, this::listEdits);
    routes.delete(PATH, AccessRule.SITE_ADMIN, this::dismissEdits);
  }

  private void listEdits(RequestContext request) {
    CatalogView view = catalog.syncView();
    request.respondPage(
        view.streamRescueNotices(RescueContext.ADMINISTRATORS_ID)
            .sorted(Comparator.comparingLong(RescueNotice::getWrittenAtMillis)),
        notice -> toJson(view, notice));
  }

  private void dismissEdits(RequestContext request) {
    catalog.execute(
        request.principal().toActor(),
        CatalogCommand.newBuilder().setDismissRescueNotices(RescueContext.ADMINISTRATORS_ID),
        request.requestId());
    request.respondNoContent();
  }

  private static ObjectNode toJson(CatalogView view, RescueNotice notice) {
    return Json.object()
        .put("site", notice.getSite())
        .put(
            "project",
            view.findProject(notice.getProjectId()).map(CatalogNames::formatFullName).orElse(null))
        .put("user", notice.getLogin())
        .put("time", Instant.ofEpochMilli(notice.getWrittenAtMillis()).toString())
        .put("description", notice.getDescription());
  }
}
