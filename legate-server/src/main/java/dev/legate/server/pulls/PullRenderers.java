package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.catalog.ProjectStatisticsReader;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.Optional;

/** Creates the JSON renderers of a project, and opens the snapshots that they read. */
public final class PullRenderers {
  private final ReviewServices services;
  private final MergeChecker mergeChecker;
  private final Catalog catalog;

  /** Answers a request from one snapshot. */
  interface Responder {
    void respond(RequestContext request, RenderContext context) throws IOException;
  }

  /** Renders a response body from one snapshot. */
  interface Renderer {
    JsonNode render(RenderContext context) throws IOException;
  }

  public PullRenderers(ReviewServices services, MergeChecker mergeChecker, Catalog catalog) {
    this.services = services;
    this.mergeChecker = mergeChecker;
    this.catalog = catalog;
  }

  /** Registers a GET route for the project's readers. */
  void addQuery(Routes routes, String path, Responder responder) {
    routes.get(
        path,
        PullRequests.READER,
        request ->
            services
                .store()
                .read(
                    request.access().projectId(),
                    snapshot -> {
                      responder.respond(request, createContext(request, snapshot));
                      return request;
                    }));
  }

  /** Responds to a write that was accepted. */
  void respondAfterWrite(RequestContext request, int status, Renderer renderer) {
    request.respond(
        status,
        services
            .store()
            .readResult(
                request.access().projectId(),
                snapshot -> renderer.render(createContext(request, snapshot))));
  }

  RenderContext createContext(GitHubJson json, Project project, ReviewSnapshot snapshot) {
    return createContext(json, project, snapshot, Optional.empty());
  }

  private RenderContext createContext(
      GitHubJson json, Project project, ReviewSnapshot snapshot, Optional<ProjectAccess> caller) {
    return new RenderContext(
        new ReviewLinks(json, project),
        Suppliers.memoize(() ->
            json.renderRepository(
                project,
                catalog.view().requireAccount(project.getOwnerId()),
                ProjectStatisticsReader.readLocal(snapshot.project(), snapshot.objects()))),
        snapshot,
        caller,
        services,
        mergeChecker);
  }

  RenderContext createContext(RequestContext request, ReviewSnapshot snapshot) {
    return createContext(
        GitHubJson.from(request),
        request.access().project(),
        snapshot,
        Optional.of(request.access()));
  }
}
