package dev.legate.server.web.code;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Project;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.RevisionPath;
import dev.legate.server.browse.Revisions;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import org.eclipse.jgit.lib.Repository;

/** The revision and the path that a page shows. */
public record Location(Project project, String revision, CommitInfo commit, String path) {
  /** Resolves the {@code location} path parameter, which defaults to the default branch. */
  static Location resolve(
      RequestContext request, ProjectView view, Repository repository, BrowseService browse)
      throws IOException {
    Project project = request.access().project();
    String defaultRevision =
        Revisions.formatBranch(
            request.access().getAliases(view).refs(), project.getDefaultBranch());
    String text = request.http().pathParamMap().getOrDefault("location", defaultRevision);
    RevisionPath found =
        browse
            .resolveRevisionPath(repository, text)
            .orElseThrow(() -> HttpError.notFound("No branch, tag or commit matches " + text));
    return new Location(project, found.revision(), found.commit(), found.path());
  }

  public String getUrl(String view) {
    return getUrl(view, path);
  }

  public String getUrl(String view, String otherPath) {
    return Urls.toPath(project, view, revision, otherPath);
  }
}
