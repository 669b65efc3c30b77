package dev.legate.server.web.page;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.Map;

/** What open pages poll to keep the banner and their pending marks current. */
public record ReplicationState(SiteLog cluster, PageRenderer pages) {
  public void registerRoutes(Routes routes) {
    routes.get(
        "/-/link",
        AccessRule.AUTHENTICATED,
        request -> pages.render(request, "layout/linkState", Map.of()));
    routes.get(
        "/{owner}/{repo}/final-sequence",
        AccessRule.project(Permission.READ),
        this::getFinalSequence);
  }

  /** Only this site's own records can be pending, and they become final in order. */
  private void getFinalSequence(RequestContext request) {
    try (ProjectHandle project = cluster.readStale(request.access().projectId())) {
      ProjectView view = project.view();
      VersionVector acknowledged =
          view.log().getOutbox(view.state().getPrimary()).getAcknowledged();
      request.respond(VersionVectors.getSequence(acknowledged, view.site()));
    }
  }
}
