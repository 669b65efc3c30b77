package dev.legate.server.web.diff;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.Hunk;
import dev.legate.server.diff.TextDiff;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.web.diff.DiffBlock.Gap;
import dev.legate.server.web.diff.DiffBlock.Rows;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import dev.legate.storage.admission.WorkingSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Bounds the size of each response, whatever the size of the diff: a page has at most 100 files,
 * the first of which are rendered with it, and the browser loads the others as they come into view.
 */
public final class DiffPresenter {
  private static final int FILES_PER_PAGE = 100;
  private static final int EAGER_ROW_COUNT = 1200;
  private static final int CHARACTERS_PER_ROW = 400;
  private static final int MAX_CHANGED_ROWS_PER_FILE = 1000;
  private static final int THREAD_CONTEXT_ROW_COUNT = 3;

  private final DiffService diffs;
  private final PageRenderer pages;

  public DiffPresenter(DiffService diffs, PageRenderer pages) {
    this.diffs = diffs;
    this.pages = pages;
  }

  /** Returns the page that has the file named by {@code path}, or else the requested page. */
  public DiffView createView(RequestContext request, ObjectReader reader, DiffSource source)
      throws IOException {
    List<FileDiff> allFiles = source.diff().files();
    List<List<FileDiff>> filesByPage =
        allFiles.isEmpty() ? List.of(allFiles) : Lists.partition(allFiles, FILES_PER_PAGE);
    String selectedPath = Form.fromQuery(request).get("path");
    int selectedIndex = Iterables.indexOf(allFiles, file -> file.path().equals(selectedPath));
    int pageNumber =
        selectedIndex >= 0
            ? selectedIndex / FILES_PER_PAGE + 1
            : Math.min(request.page().number(), filesByPage.size());

    List<FileView> views = new ArrayList<>();
    int rowCount = 0;
    for (FileDiff file : filesByPage.get(pageNumber - 1)) {
      boolean split = isSplit(request) && file.change().hasBothSides();
      boolean eager =
          rowCount < EAGER_ROW_COUNT && !source.overlay().viewedPaths().contains(file.path());
      DiffSource fileSource = source.selectFile(file);
      FileView view =
          eager || file.path().equals(selectedPath)
              ? loadFile(reader, fileSource, file, split)
              : new FileView(fileSource, file, split, true, List.of(), FileAnnotations.NONE);
      rowCount += view.blocks().stream().mapToInt(DiffPresenter::countWrappedRows).sum();
      rowCount += (int) (view.annotations().weight() / CHARACTERS_PER_ROW);
      views.add(view);
    }
    return new DiffView(
        source,
        isSplit(request),
        new Slice<>(views, pageNumber, pageNumber < filesByPage.size(), source.pageUrl()),
        buildTree(request.task().getWorkingSet(), source, filesByPage, pageNumber));
  }

  /**
   * Responds with one file of {@code wholeSource}, or with the blocks that replace one of its gaps.
   */
  public void renderFile(RequestContext request, ObjectReader reader, DiffSource wholeSource)
      throws IOException {
    Form query = Form.fromQuery(request);
    String path = query.get("path");
    FileDiff file =
        (query.has(DiffSource.SUPPLEMENT_PARAMETER)
                ? wholeSource.diff().findSupplement(path)
                : wholeSource.diff().findFile(path))
            .orElseThrow(() -> HttpError.notFound("This diff has no file " + path));
    DiffSource source = wholeSource.selectFile(file);
    boolean split = isSplit(request) && file.change().hasBothSides();
    if (!query.has("gap_start") || file.content() != FileDiff.Content.TEXT) {
      pages.render(request, "diff/file", Map.of("file", loadFile(reader, source, file, split)));
      return;
    }
    TextDiff text = diffs.readText(reader, file);
    int gapEnd = Math.min(query.getInt("gap_end"), text.rowCount());
    Hunk requested = readRequestedRows(query, text);
    int start = Math.min(requested.startRow(), gapEnd);
    int end =
        Math.clamp(
            requested.endRow(), start, Math.min(gapEnd, start + Gap.MAX_EXPANSION_ROW_COUNT));
    List<DiffBlock> blocks =
        createBlocks(
            text,
            new Hunk(query.getInt("gap_start"), gapEnd),
            List.of(new Hunk(start, end)),
            split);
    pages.render(
        request,
        "diff/blocks",
        Map.of(
            "file",
            new FileView(
                source,
                file,
                split,
                false,
                blocks,
                source.overlay().annotationLoader().apply(file.path()))));
  }

  /**
   * Returns the rows around {@code line} of {@code side}, or else from {@code start} to {@code
   * end}.
   */
  private static Hunk readRequestedRows(Form query, TextDiff text) {
    if (!query.has("line")) {
      return new Hunk(query.getInt("start"), query.getInt("end"));
    }
    int line = query.getInt("line");
    int row = query.get("side").equals("old") ? text.findOldRow(line) : text.findNewRow(line);
    return new Hunk(
        Math.max(query.getInt("gap_start"), row - THREAD_CONTEXT_ROW_COUNT),
        row + 1 + THREAD_CONTEXT_ROW_COUNT);
  }

  private FileView loadFile(ObjectReader reader, DiffSource source, FileDiff file, boolean split)
      throws IOException {
    FileAnnotations annotations = source.overlay().annotationLoader().apply(file.path());
    if (file.content() != FileDiff.Content.TEXT) {
      return new FileView(source, file, split, false, List.of(), annotations);
    }
    TextDiff text = diffs.readText(reader, file);
    List<Integer> annotatedRows =
        annotations.byPosition().keySet().stream()
            .map(position ->
                position.oldSide()
                    ? text.findOldRow(position.line())
                    : text.findNewRow(position.line()))
            .toList();
    List<Hunk> hunks = text.computeHunks(MAX_CHANGED_ROWS_PER_FILE, annotatedRows);
    return new FileView(
        source,
        file,
        split,
        false,
        createBlocks(text, new Hunk(0, text.rowCount()), hunks, split),
        annotations);
  }

  /** Covers the rows of {@code extent} with {@code hunks} and the gaps between them. */
  private static List<DiffBlock> createBlocks(
      TextDiff text, Hunk extent, List<Hunk> hunks, boolean split) {
    List<DiffBlock> blocks = new ArrayList<>();
    int row = extent.startRow();
    for (Hunk hunk : hunks) {
      addGap(blocks, text, row, hunk.startRow());
      blocks.add(
          new Rows(DiffRow.layOutLines(text.readRows(hunk.startRow(), hunk.endRow()), split)));
      row = hunk.endRow();
    }
    addGap(blocks, text, row, extent.endRow());
    return blocks;
  }

  private static void addGap(List<DiffBlock> blocks, TextDiff text, int startRow, int endRow) {
    if (startRow < endRow) {
      blocks.add(
          new Gap(
              startRow,
              endRow,
              text.findHeading(endRow),
              text.hasAuthoredEdit(startRow, endRow),
              endRow == text.rowCount()));
    }
  }

  /** Counts a long line as the rows that it wraps to, so that minified files use up the budget. */
  private static int countWrappedRows(DiffBlock block) {
    return block instanceof Rows(List<DiffRow> rows)
        ? rows.stream().mapToInt(row -> 1 + row.characterCount() / CHARACTERS_PER_ROW).sum()
        : 1;
  }

  private static FileTree buildTree(
      WorkingSet workingSet,
      DiffSource source,
      List<List<FileDiff>> filesByPage,
      int currentPageNumber) {
    // The diff may come from a cache, in which case nothing has been reserved for its files.
    workingSet.reserveResult(
        source.diff().files().stream()
            .mapToLong(file -> FileTree.estimateHeapBytes(file, source.pageUrl()))
            .sum());
    FileTree tree = new FileTree();
    for (int number = 1; number <= filesByPage.size(); number++) {
      String url =
          number == currentPageNumber ? "" : Urls.addParameter(source.pageUrl(), "page", number);
      filesByPage.get(number - 1).stream()
          .filter(file -> !file.isSupplement())
          .forEach(file -> tree.addFile(file, url));
    }
    return tree;
  }

  private static boolean isSplit(RequestContext request) {
    return "split".equals(request.http().cookie("diff"));
  }
}
