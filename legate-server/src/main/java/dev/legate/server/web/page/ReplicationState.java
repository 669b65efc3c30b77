package dev.legate.server.web.page;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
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
        "/{owner}/{repo}/final-sequences",
        AccessRule.project(Permission.READ),
        this::listFinalSequences);
  }

  /**
   * Selects among the comma-separated sequence numbers of this site's records in the parameter
   * {@code of}.
   */
  private void listFinalSequences(RequestContext request) {
    try (ProjectHandle project = cluster.readStale(request.access().projectId())) {
      ProjectView view = project.view();
      request.respond(
          Splitter.on(',')
              .splitToStream(request.queryParam("of").orElse(""))
              .map(Longs::tryParse)
              .filter(sequence -> sequence != null && view.isFinal(view.site(), sequence))
              .toList());
    }
  }
}
