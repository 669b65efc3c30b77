package dev.legate.server.web.review;

import static dev.legate.server.web.review.ReviewContext.PATH;
import static dev.legate.server.web.review.ReviewContext.RULE;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.web.diff.DiffOverlay;
import dev.legate.server.web.diff.DiffOverlay.Position;
import dev.legate.server.web.diff.DiffPresenter;
import dev.legate.server.web.diff.DiffSource;
import dev.legate.server.web.diff.DiffView;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import gg.jte.Content;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The diff of a revision, or between two, with its threads and viewed marks. */
public final class FilePages {
  private final ReviewStore store;
  private final ReviewDiffs diffs;
  private final ThreadLoader threads;
  private final ViewedFiles viewedFiles;
  private final DiffPresenter presenter;
  private final PageRenderer pages;

  public FilePages(
      ReviewStore store,
      ReviewDiffs diffs,
      ThreadLoader threads,
      ViewedFiles viewedFiles,
      DiffPresenter presenter,
      PageRenderer pages) {
    this.store = store;
    this.diffs = diffs;
    this.threads = threads;
    this.viewedFiles = viewedFiles;
    this.presenter = presenter;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get(PATH + "/files", RULE, ReviewContext.createHandler(store, this::showFiles));
    routes.get(PATH + "/file-diff", RULE, ReviewContext.createHandler(store, this::showFile));
    routes.post(PATH + "/viewed", RULE, ReviewContext.createHandler(store, this::setViewed));
  }

  private void showFiles(RequestContext request, ReviewContext context) throws IOException {
    RevisionSelection selection = RevisionSelection.parse(context, Form.fromQuery(request));
    DiffView diff =
        presenter.createView(
            request, context.snapshot().reader(), createSource(request, context, selection));
    pages.render(
        request, "review/files", Map.of("context", context, "selection", selection, "diff", diff));
  }

  private void showFile(RequestContext request, ReviewContext context) throws IOException {
    RevisionSelection selection = RevisionSelection.parse(context, Form.fromQuery(request));
    presenter.renderFile(
        request, context.snapshot().reader(), createSource(request, context, selection));
  }

  private void setViewed(RequestContext request, ReviewContext context) throws IOException {
    Form form = Form.fromBody(request);
    RevisionSelection selection = RevisionSelection.parse(context, Form.fromQuery(request));
    viewedFiles.setViewed(
        context, diffs.getFile(context, selection, form.get("path")), form.getBoolean("viewed"));
    request.respondNoContent();
  }

  private DiffSource createSource(
      RequestContext request, ReviewContext context, RevisionSelection selection)
      throws IOException {
    TreeDiff diff = diffs.getDiff(context, selection);
    String query = "?" + selection.formatQuery();
    return new DiffSource(
        diff,
        diffs.getCommits(context, selection),
        context.url() + "/files" + query,
        context.url() + "/file-diff" + query,
        new DiffOverlay(
            createAnnotations(request, context, selection),
            viewedFiles.listViewedPaths(context, diff),
            context.url() + "/viewed" + query));
  }

  private Map<String, Map<Position, Content>> createAnnotations(
      RequestContext request, ReviewContext context, RevisionSelection selection)
      throws IOException {
    Table<String, Position, List<ThreadView>> groups = HashBasedTable.create();
    for (ThreadView thread : threads.loadThreads(context, selection.to())) {
      threads
          .findPosition(context, thread, selection)
          .ifPresent(position ->
              groups
                  .row(thread.location().path())
                  .computeIfAbsent(position, _ -> new ArrayList<>())
                  .add(thread));
    }
    return Tables.transformValues(
            groups,
            group ->
                pages.createContent(
                    request, "review/threads", Map.of("context", context, "threads", group)))
        .rowMap();
  }
}
