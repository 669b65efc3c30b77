package dev.legate.server.web.code;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Project;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.RevisionPath;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.Repository;

/** The revision and the path that a page shows, with the branches that its menu offers. */
public record Location(
    Project project, String revision, CommitInfo commit, String path, List<String> branches) {
  private static final int MAX_MENU_BRANCH_COUNT = 100;

  /** Resolves the {@code location} path parameter, which defaults to the default branch. */
  static Location resolve(
      RequestContext request, ProjectView view, Repository repository, BrowseService browse)
      throws IOException {
    Project project = request.access().project();
    String text =
        request.http().pathParamMap().getOrDefault("location", project.getDefaultBranch());
    RevisionPath found =
        browse
            .resolveRevisionPath(repository, text)
            .orElseThrow(() -> HttpError.notFound("No branch, tag or commit matches " + text));
    return new Location(
        project, found.revision(), found.commit(), found.path(), listMenuBranches(view));
  }

  static List<String> listMenuBranches(ProjectView view) {
    List<String> branches = new ArrayList<>();
    view.refs()
        .scan(
            Constants.R_HEADS,
            ref -> {
              branches.add(Repository.shortenRefName(ref.getName()));
              return branches.size() < MAX_MENU_BRANCH_COUNT;
            });
    return branches;
  }

  public String getUrl(String view) {
    return getUrl(view, path);
  }

  public String getUrl(String view, String otherPath) {
    return Urls.toPath(project, view, revision, otherPath);
  }
}
