package dev.legate.server.web.diff;

import dev.legate.server.diff.DiffLine;
import dev.legate.server.diff.DiffLine.Kind;
import dev.legate.server.diff.DiffLine.Terminator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table row: its line on the old side and on the new side. A context line is on both. */
public record DiffRow(@Nullable DiffCell oldCell, @Nullable DiffCell newCell) {

  /** Lays out {@code lines}. With {@code split}, added lines move beside those they replace. */
  static List<DiffRow> layOutLines(List<DiffLine> lines, boolean split) {
    boolean nearLfLine = lines.stream().anyMatch(line -> line.terminator() == Terminator.LF);
    List<DiffRow> rows = new ArrayList<>(lines.size());
    int unpairedIndex = 0;
    for (DiffLine line : lines) {
      DiffCell cell = new DiffCell(line, nearLfLine);
      if (line.kind() == Kind.DELETED) {
        rows.add(new DiffRow(cell, null));
      } else if (line.kind() == Kind.ADDED && split && unpairedIndex < rows.size()) {
        rows.set(unpairedIndex, new DiffRow(rows.get(unpairedIndex).oldCell(), cell));
        unpairedIndex++;
      } else {
        rows.add(new DiffRow(line.kind() == Kind.CONTEXT ? cell : null, cell));
        unpairedIndex = rows.size();
      }
    }
    return rows;
  }

  public int oldNumber() {
    return oldCell == null ? 0 : oldCell.line().oldNumber();
  }

  public int newNumber() {
    return newCell == null ? 0 : newCell.line().newNumber();
  }

  int characterCount() {
    return Math.max(
        oldCell == null ? 0 : oldCell.line().text().length(),
        newCell == null ? 0 : newCell.line().text().length());
  }

  public boolean isChanged() {
    return oldCell == null || oldCell.line().kind() != Kind.CONTEXT;
  }
}
