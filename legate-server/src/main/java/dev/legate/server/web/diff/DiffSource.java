package dev.legate.server.web.diff;

import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.web.page.Urls;

/**
 * A diff to display.
 *
 * @param commits the commits of the old and the new side
 * @param pageUrl the page that shows it, without the {@code page} and {@code path} parameters
 * @param fileUrl the route that passes this same source to {@link DiffPresenter#renderFile}
 */
public record DiffSource(
    TreeDiff diff, CommitRange commits, String pageUrl, String fileUrl, DiffOverlay overlay) {
  static final String SUPPLEMENT_PARAMETER = "supplement";

  /** A supplement's old lines are not those of the old side, so it has no threads. */
  DiffSource selectFile(FileDiff file) {
    return file.isSupplement()
        ? new DiffSource(
            diff,
            commits,
            pageUrl,
            Urls.addParameter(fileUrl, SUPPLEMENT_PARAMETER, true),
            DiffOverlay.NONE)
        : this;
  }
}
