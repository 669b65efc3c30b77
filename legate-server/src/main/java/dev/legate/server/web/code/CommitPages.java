package dev.legate.server.web.code;

import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.Project;
import dev.legate.core.review.ReviewView;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.CommitPage;
import dev.legate.server.browse.Comparison;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.web.diff.DiffOverlay;
import dev.legate.server.web.diff.DiffPresenter;
import dev.legate.server.web.diff.DiffSource;
import dev.legate.server.web.diff.DiffView;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;

/** History, single commits, and comparisons, from which reviews are opened. */
public final class CommitPages {
  private static final String RANGE_SEPARATOR = "...";

  private final BrowseService browse;
  private final DiffService diffs;
  private final DiffPresenter presenter;
  private final PageRenderer pages;

  public CommitPages(
      BrowseService browse, DiffService diffs, DiffPresenter presenter, PageRenderer pages) {
    this.browse = browse;
    this.diffs = diffs;
    this.presenter = presenter;
    this.pages = pages;
  }

  public void registerRoutes(CodeRoutes routes) {
    routes.get("/commits", this::showHistory);
    routes.get("/commits/<location>", this::showHistory);
    routes.get("/commit/<revision>", this::showCommit);
    routes.get("/compare", this::showComparisonForm);
    routes.get("/compare/<range>", this::showComparison);
    routes.get("/file-diff", this::showFileDiff);
  }

  private void showHistory(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    Project project = request.access().project();
    if (!request.http().pathParamMap().containsKey("location")
        && view.refs().find(Constants.R_HEADS + project.getDefaultBranch()).isEmpty()) {
      pages.redirect(request, Urls.toProject(project));
      return;
    }
    Location location = Location.resolve(request, view, repository, browse);
    CommitPage history =
        browse.listHistory(
            repository,
            location.commit().id(),
            location.path(),
            Slice.getOffset(request),
            Slice.SIZE);
    pages.render(
        request,
        "code/history",
        Map.of(
            "location",
            location,
            "commits",
            Slice.of(request, history.commits(), history.hasMore()),
            "formerLocation",
            findFormerLocation(repository, location, history)));
  }

  /** Returns where a file was before the last commit of its history, if that renamed it. */
  private Optional<Location> findFormerLocation(
      Repository repository, Location location, CommitPage history) throws IOException {
    if (history.hasMore() || history.commits().isEmpty() || location.path().isEmpty()) {
      return Optional.empty();
    }
    CommitInfo oldest = history.commits().getLast();
    ObjectId parentId = oldest.firstParentId();
    if (parentId == null) {
      return Optional.empty();
    }
    try (ObjectReader reader = repository.newObjectReader()) {
      CommitInfo parent = browse.findCommit(repository, parentId).orElseThrow();
      return diffs.diffCommits(reader, new CommitRange(parentId, oldest.id())).files().stream()
          .map(FileDiff::change)
          .filter(change ->
              change.type() == ChangeType.RENAME && change.newPath().equals(location.path()))
          .findFirst()
          .map(change ->
              new Location(location.project(), parentId.name(), parent, change.oldPath()));
    }
  }

  private void showCommit(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    CommitInfo commit = getCommit(repository, request.pathParam("revision"));
    DiffView diff =
        createDiffView(request, repository, new CommitRange(commit.firstParentId(), commit.id()));
    List<Integer> numbers = new ReviewView(view).listNumbersByHead(commit.id().name());
    pages.render(
        request, "code/commit", Map.of("commit", commit, "diff", diff, "reviewNumbers", numbers));
  }

  private void showComparisonForm(RequestContext request, ProjectView view, Repository repository) {
    Project project = request.access().project();
    String base = request.queryParam("base").orElse(project.getDefaultBranch()).strip();
    String head = Form.fromQuery(request).getTrimmed("head");
    if (head.isEmpty()) {
      pages.render(request, "code/compare", Map.of("base", base, "head", head));
    } else {
      pages.redirect(request, Urls.toComparison(project, base, head));
    }
  }

  private void showComparison(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    String range = request.pathParam("range");
    int separator = range.indexOf(RANGE_SEPARATOR);
    String base =
        separator < 0
            ? request.access().project().getDefaultBranch()
            : range.substring(0, separator);
    String head = separator < 0 ? range : range.substring(separator + RANGE_SEPARATOR.length());
    ObjectId headId = getCommit(repository, head).id();
    Comparison comparison =
        browse.compareCommits(repository, getCommit(repository, base).id(), headId);

    Map<String, Object> parameters =
        new HashMap<>(Map.of("base", base, "head", head, "comparison", comparison));
    AliasView aliases = request.access().getAliases(view);
    parameters.put(
        "reviewable",
        isBranch(view, aliases.resolveBranch(base)) && isBranch(view, aliases.resolveBranch(head)));
    new ReviewView(view)
        .listOpenBySource(aliases.resolveBranch(head)).stream()
            .filter(review -> review.getTargetBranch().equals(aliases.resolveBranch(base)))
            .findFirst()
            .ifPresent(review -> parameters.put("openReview", review));
    if (comparison.mergeBase() != null) {
      parameters.put(
          "diff",
          createDiffView(request, repository, new CommitRange(comparison.mergeBase(), headId)));
    }
    pages.render(request, "code/compare", parameters);
  }

  private void showFileDiff(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    Form query = Form.fromQuery(request);
    ObjectId base = query.has("base") ? getCommit(repository, query.get("base")).id() : null;
    CommitRange range = new CommitRange(base, getCommit(repository, query.get("head")).id());
    try (ObjectReader reader = repository.newObjectReader()) {
      presenter.renderFile(request, reader, createSource(request, reader, range));
    }
  }

  private DiffView createDiffView(RequestContext request, Repository repository, CommitRange range)
      throws IOException {
    try (ObjectReader reader = repository.newObjectReader()) {
      return presenter.createView(request, reader, createSource(request, reader, range));
    }
  }

  private DiffSource createSource(RequestContext request, ObjectReader reader, CommitRange range)
      throws IOException {
    // Files load by commit ID, so they match the page even after a branch has moved.
    String fileUrl =
        Urls.toProject(request.access().project()) + "/file-diff?head=" + range.head().name();
    if (range.base() != null) {
      fileUrl = Urls.addParameter(fileUrl, "base", range.base().name());
    }
    return new DiffSource(
        diffs.diffCommits(reader, range), range, request.http().path(), fileUrl, DiffOverlay.NONE);
  }

  private CommitInfo getCommit(Repository repository, String revision) throws IOException {
    return browse
        .resolveCommit(repository, revision)
        .orElseThrow(() -> HttpError.notFound("No branch, tag or commit matches " + revision));
  }

  private static boolean isBranch(ProjectView view, String name) {
    return view.refs().find(Constants.R_HEADS + name).isPresent();
  }
}
