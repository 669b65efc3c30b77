package dev.legate.cli.client;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text, printed in left-aligned columns. */
public final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  /** Adds one cell for each heading. Control characters are replaced to protect the terminal. */
  public void addRow(Object... cells) {
    List<String> row =
        Arrays.stream(cells)
            .map(cell -> CharMatcher.javaIsoControl().replaceFrom(String.valueOf(cell), ' '))
            .toList();
    Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    rows.add(row);
  }

  public void print(PrintWriter out) {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(Strings.padEnd(row.get(column), widths[column] + COLUMN_GAP, ' '));
      }
      out.println(line.toString().stripTrailing());
    }
  }
}
