package dev.legate.server.diff;

import java.util.List;

/**
 * Adjacent edits with their context.
 *
 * @param startRow the index of the first line among all rows of the {@link TextDiff}
 * @param heading the nearest unindented line above the hunk, as in {@code git diff}; may be empty
 */
public record Hunk(int startRow, String heading, List<DiffLine> lines) {
  public int endRow() {
    return startRow + lines.size();
  }
}
