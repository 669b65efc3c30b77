package dev.legate.server.web.diff;

import java.util.List;

/** A part of a file's diff: visible rows, or a gap that the user can expand. */
public sealed interface DiffBlock {
  /** Visible rows. */
  record Rows(List<DiffRow> rows) implements DiffBlock {}

  /**
   * The hidden rows {@code [startRow, endRow)}.
   *
   * @param hasChanges whether they include changes, as in a file too long to show at once
   * @param last whether they end the file
   */
  record Gap(int startRow, int endRow, String heading, boolean hasChanges, boolean last)
      implements DiffBlock {
    public static final int STEP_ROW_COUNT = 20;
    public static final int MAX_EXPANSION_ROW_COUNT = 2000;

    public int rowCount() {
      return endRow - startRow;
    }

    /** Returns the query that reveals the first {@code count} rows. */
    public String formatStartQuery(int count) {
      return formatQuery(startRow, startRow + count);
    }

    /** Returns the query that reveals the last {@code count} rows. */
    public String formatEndQuery(int count) {
      return formatQuery(endRow - count, endRow);
    }

    private String formatQuery(int fromRow, int toRow) {
      return "gap_start=" + startRow + "&gap_end=" + endRow + "&start=" + fromRow + "&end=" + toRow;
    }
  }
}
