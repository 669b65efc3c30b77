package dev.legate.server.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.RescueNotice;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.time.Instant;

/** The caller's {@link RescueNotices}. */
final class RescueNoticeRoutes {
  private static final String PATH = SiteModule.API_PATH + "/rescue-notices";

  private final RescueNotices notices;

  RescueNoticeRoutes(RescueNotices notices) {
    this.notices = notices;
  }

  void register(Routes routes) {
    routes.get(PATH, AccessRule.AUTHENTICATED, this::listNotices);
    routes.delete(PATH, AccessRule.AUTHENTICATED, this::dismissNotices);
  }

  private void listNotices(RequestContext request) {
    request.respond(
        notices.listNotices(request.principal()).stream().map(RescueNoticeRoutes::toJson).toList());
  }

  private void dismissNotices(RequestContext request) {
    notices.dismissNotices(request.principal(), request.requestId());
    request.http().status(204);
  }

  private static ObjectNode toJson(RescueNotices.Entry entry) {
    RescueNotice notice = entry.notice();
    return Json.object()
        .put("project", entry.getProjectName())
        .put("projectDeleted", entry.isProjectDeleted())
        .put("site", notice.getSite())
        .put("ref", notice.getRef())
        .put("rescueRef", notice.getRescueRef())
        .put("objectId", notice.getObjectId())
        .put("description", notice.getDescription())
        .put("time", Instant.ofEpochMilli(notice.getRescuedAtMillis()).toString());
  }
}
