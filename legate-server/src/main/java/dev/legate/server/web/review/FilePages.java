package dev.legate.server.web.review;

import static dev.legate.server.web.review.ReviewContext.PATH;
import static dev.legate.server.web.review.ReviewContext.RULE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.web.diff.DiffOverlay;
import dev.legate.server.web.diff.DiffOverlay.Position;
import dev.legate.server.web.diff.DiffPresenter;
import dev.legate.server.web.diff.DiffSource;
import dev.legate.server.web.diff.DiffView;
import dev.legate.server.web.diff.FileAnnotations;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** The diff of a revision, or between two, with its threads and viewed marks. */
public final class FilePages {
  private final ReviewStore store;
  private final MergeChecker checker;
  private final ReviewDiffs diffs;
  private final ThreadLoader threads;
  private final ViewedFiles viewedFiles;
  private final DiffPresenter presenter;
  private final PageRenderer pages;

  public FilePages(
      ReviewStore store,
      MergeChecker checker,
      ReviewDiffs diffs,
      ThreadLoader threads,
      ViewedFiles viewedFiles,
      DiffPresenter presenter,
      PageRenderer pages) {
    this.store = store;
    this.checker = checker;
    this.diffs = diffs;
    this.threads = threads;
    this.viewedFiles = viewedFiles;
    this.presenter = presenter;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get(PATH + "/files", RULE, ReviewContext.createHandler(store, this::showFiles));
    routes.get(PATH + "/file-diff", RULE, ReviewContext.createHandler(store, this::showFile));
    routes.get(
        PATH + "/thread-versions",
        RULE,
        ReviewContext.createHandler(store, this::listThreadVersions));
    routes.post(PATH + "/viewed", RULE, ReviewContext.createHandler(store, this::setViewed));
  }

  private void showFiles(RequestContext request, ReviewContext context) throws IOException {
    RevisionSelection selection = RevisionSelection.parse(context, Form.fromQuery(request));
    DiffView diff =
        presenter.createView(
            request, context.snapshot().reader(), createSource(request, context, selection));
    pages.render(
        request,
        "review/files",
        Map.of(
            "context",
            context,
            "selection",
            selection,
            "diff",
            diff,
            "stack",
            StackMember.listAround(context, checker)));
  }

  private void showFile(RequestContext request, ReviewContext context) throws IOException {
    RevisionSelection selection = RevisionSelection.parse(context, Form.fromQuery(request));
    presenter.renderFile(
        request, context.snapshot().reader(), createSource(request, context, selection));
  }

  private void listThreadVersions(RequestContext request, ReviewContext context) {
    int revision = RevisionSelection.parse(context, Form.fromQuery(request)).to();
    ObjectNode versions = Json.object();
    threads
        .loadThreadsByPath(context, revision)
        .forEach((path, fileThreads) -> versions.put(path, ChangeTokens.hashThreads(fileThreads)));
    request.respond(versions);
  }

  private void setViewed(RequestContext request, ReviewContext context) throws IOException {
    Form form = Form.fromBody(request);
    RevisionSelection selection = RevisionSelection.parse(context, Form.fromQuery(request));
    viewedFiles.setViewed(
        context,
        selection.to(),
        diffs.getFile(context, selection, form.get("path")).path(),
        form.getBoolean("viewed"));
    request.respondNoContent();
  }

  private DiffSource createSource(
      RequestContext request, ReviewContext context, RevisionSelection selection)
      throws IOException {
    TreeDiff diff = diffs.getDiff(context, selection);
    String query = "?" + selection.formatQuery();
    Map<String, List<ThreadView>> threadsByPath =
        threads.loadThreadsByPath(context, selection.to());
    return new DiffSource(
        diff,
        diffs.getCommits(context, selection),
        context.url() + "/files" + query,
        context.url() + "/file-diff" + query,
        new DiffOverlay(
            Maps.transformValues(threadsByPath, ChangeTokens::hashThreads),
            path ->
                createAnnotations(
                    request,
                    context,
                    selection.getFileSides(diff, path),
                    path,
                    threadsByPath.getOrDefault(path, List.of())),
            viewedFiles.listViewedPaths(context, selection.to()),
            context.url() + "/viewed" + query));
  }

  /**
   * Renders one page of a file's threads. The parameter {@code page} applies to the file that
   * {@code path} selects, and {@code region} restricts the threads to those of one line.
   */
  private FileAnnotations createAnnotations(
      RequestContext request,
      ReviewContext context,
      RevisionSelection selection,
      String path,
      List<ThreadView> fileThreads) {
    Function<ThreadView, Optional<Position>> locator =
        thread -> threads.findPosition(context, thread, selection);
    Form query = Form.fromQuery(request);
    Predicate<Position> inRegion =
        position -> position.formatRegionId(path).equals(query.get("region"));
    Slice<ThreadView> page =
        TimelinePages.of(
                fileThreads.stream()
                    .filter(thread ->
                        !query.has("region") || locator.apply(thread).filter(inRegion).isPresent())
                    .toList())
            .getPage(
                query.get("path").equals(path) ? request.page().number() : 1,
                Urls.addParameter(
                    context.getFilesUrl(selection.from(), selection.to()), "path", path));
    ListMultimap<Position, ThreadView> groups = ArrayListMultimap.create();
    page.items()
        .forEach(
            thread -> locator.apply(thread).ifPresent(position -> groups.put(position, thread)));
    return new FileAnnotations(
        Maps.transformValues(
            groups.asMap(),
            group ->
                pages.createContent(
                    request, "review/threads", Map.of("context", context, "threads", group))),
        page,
        page.items().stream().mapToLong(ThreadView::computeWeight).sum());
  }
}
