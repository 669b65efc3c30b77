package dev.legate.server.web.code;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.browse.HistoryTimeoutException;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.repository.BranchReads;
import dev.legate.storage.LegateRepository;
import java.io.IOException;
import org.eclipse.jgit.lib.Repository;

/** Registers pages that read one snapshot of a project. */
public record CodeRoutes(Routes routes, Federation federation) {
  interface Handler {
    void handle(RequestContext request, ProjectView view, Repository repository) throws IOException;
  }

  /** Adds a route for readers. {@code path} is relative to the project's URL. */
  void get(String path, Handler handler) {
    routes.get(
        "/{owner}/{repo}" + path,
        AccessRule.project(Permission.READ),
        request -> {
          try (ProjectHandle project = BranchReads.readProject(federation, request);
              Repository repository =
                  new LegateRepository(
                      project.objects(),
                      request.access().getAliases(project.view()),
                      request.access().project().getDefaultBranch())) {
            handler.handle(request, project.view(), repository);
          } catch (HistoryTimeoutException e) {
            throw new HttpError(422, "history_timeout", String.valueOf(e.getMessage()));
          }
        });
  }
}
