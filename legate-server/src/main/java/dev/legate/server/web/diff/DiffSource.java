package dev.legate.server.web.diff;

import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.TreeDiff;

/**
 * A diff to display.
 *
 * @param commits the commits of the old and the new side
 * @param pageUrl the page that shows it, without the {@code page} and {@code path} parameters
 * @param fileUrl the route that passes this same source to {@link DiffPresenter#renderFile}
 */
public record DiffSource(
    TreeDiff diff, CommitRange commits, String pageUrl, String fileUrl, DiffOverlay overlay) {}
