package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.server.diff.DiffLine.Kind;
import dev.legate.server.diff.DiffLine.Span;
import dev.legate.server.diff.DiffLine.Terminator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.eclipse.jgit.diff.DiffFormatter;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;

/**
 * Both versions of a text file with the edits between them. A <em>row</em> is a line of the unified
 * diff with unlimited context, so a range of rows names any part of the file.
 */
public final class TextDiff {
  private static final int CONTEXT_LINE_COUNT = 3;
  private static final int MAX_HEADING_DISTANCE = 500;
  private static final int MAX_HEADING_LENGTH = 120;
  private static final int MAX_WORD_DIFF_LINE_COUNT = 200;

  private final RawText oldText;
  private final RawText newText;
  private final List<LineEdit> edits;

  /** The first row of each edit, ascending. */
  private final int[] editRows;

  private final int rowCount;

  TextDiff(RawText oldText, RawText newText, List<LineEdit> edits) {
    this.oldText = oldText;
    this.newText = newText;
    this.edits = edits;
    this.editRows = new int[edits.size()];
    int deletedCount = 0;
    for (int index = 0; index < edits.size(); index++) {
      editRows[index] = edits.get(index).newStart() + deletedCount;
      deletedCount += edits.get(index).deletedCount();
    }
    this.rowCount = newText.size() + deletedCount;
  }

  public int rowCount() {
    return rowCount;
  }

  /** Returns the row of line {@code lineNumber} of the old file. */
  public int findOldRow(int lineNumber) {
    return lineNumber
        - 1
        + edits.stream()
            .takeWhile(edit -> edit.oldEnd() < lineNumber)
            .mapToInt(LineEdit::addedCount)
            .sum();
  }

  /** Returns the row of line {@code lineNumber} of the new file. */
  public int findNewRow(int lineNumber) {
    return lineNumber
        - 1
        + edits.stream()
            .takeWhile(edit -> edit.newStart() < lineNumber)
            .mapToInt(LineEdit::deletedCount)
            .sum();
  }

  /** Returns whether an edit by the author overlaps the rows {@code [fromRow, toRow)}. */
  public boolean hasAuthoredEdit(int fromRow, int toRow) {
    for (int index = findEditIndex(toRow - 1); index >= 0 && findEndRow(index) > fromRow; index--) {
      if (!edits.get(index).fromRebase()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the hunks around the first {@code maxChangedRowCount} rows that the author changed, and
   * around each of {@code extraRows}.
   */
  public List<Hunk> computeHunks(int maxChangedRowCount, List<Integer> extraRows) {
    List<Hunk> ranges = new ArrayList<>();
    int remainingCount = maxChangedRowCount;
    for (int index = 0; index < edits.size() && remainingCount > 0; index++) {
      if (!edits.get(index).fromRebase()) {
        int count = Math.min(remainingCount, findEndRow(index) - editRows[index]);
        ranges.add(addContext(editRows[index], editRows[index] + count));
        remainingCount -= count;
      }
    }
    extraRows.stream()
        .filter(row -> row >= 0 && row < rowCount)
        .forEach(row -> ranges.add(addContext(row, row + 1)));
    ranges.sort(Comparator.comparingInt(Hunk::startRow));

    List<Hunk> merged = new ArrayList<>();
    for (Hunk range : ranges) {
      if (!merged.isEmpty() && range.startRow() <= merged.getLast().endRow()) {
        Hunk previous = merged.removeLast();
        merged.add(new Hunk(previous.startRow(), Math.max(previous.endRow(), range.endRow())));
      } else {
        merged.add(range);
      }
    }
    return merged;
  }

  /** Returns those of the rows {@code [fromRow, toRow)} that exist. */
  public List<DiffLine> readRows(int fromRow, int toRow) {
    int endRow = Math.min(toRow, rowCount);
    List<DiffLine> lines = new ArrayList<>();
    int row = Math.max(fromRow, 0);
    while (row < endRow) {
      int index = findEditIndex(row);
      if (index < 0) {
        lines.add(createContextLine(row, row));
        row++;
      } else if (row >= findEndRow(index)) {
        LineEdit edit = edits.get(index);
        int offset = row - findEndRow(index);
        lines.add(createContextLine(edit.oldEnd() + offset, edit.newEnd() + offset));
        row++;
      } else {
        int stopRow = Math.min(endRow, findEndRow(index));
        appendEdit(lines, edits.get(index), row - editRows[index], stopRow - editRows[index]);
        row = stopRow;
      }
    }
    return lines;
  }

  /** Returns the hunks in unified format without a file header, as GitHub's {@code patch} field. */
  public String formatPatch() throws IOException {
    EditList editList = new EditList();
    for (LineEdit edit : edits) {
      editList.add(new Edit(edit.oldStart(), edit.oldEnd(), edit.newStart(), edit.newEnd()));
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DiffFormatter formatter = new DiffFormatter(output)) {
      formatter.format(editList, oldText, newText);
    }
    return output.toString(UTF_8);
  }

  private void appendEdit(List<DiffLine> lines, LineEdit edit, int fromOffset, int toOffset) {
    WordDiff words =
        edit.deletedCount() + edit.addedCount() > MAX_WORD_DIFF_LINE_COUNT
            ? null
            : WordDiff.compute(
                readLines(oldText, edit.oldStart(), edit.oldEnd()),
                readLines(newText, edit.newStart(), edit.newEnd()));
    for (int offset = fromOffset; offset < toOffset; offset++) {
      int addedOffset = offset - edit.deletedCount();
      if (addedOffset < 0) {
        List<Span> spans = words == null ? List.of() : words.oldSpans().get(offset);
        lines.add(createLine(Kind.DELETED, edit.oldStart() + offset, -1, spans, edit.fromRebase()));
      } else {
        List<Span> spans = words == null ? List.of() : words.newSpans().get(addedOffset);
        lines.add(
            createLine(Kind.ADDED, -1, edit.newStart() + addedOffset, spans, edit.fromRebase()));
      }
    }
  }

  private DiffLine createContextLine(int oldIndex, int newIndex) {
    return createLine(Kind.CONTEXT, oldIndex, newIndex, List.of(), false);
  }

  private DiffLine createLine(
      Kind kind, int oldIndex, int newIndex, List<Span> spans, boolean fromRebase) {
    RawText text = kind == Kind.DELETED ? oldText : newText;
    int index = kind == Kind.DELETED ? oldIndex : newIndex;
    return new DiffLine(
        kind,
        oldIndex + 1,
        newIndex + 1,
        readLine(text, index),
        findTerminator(text, index),
        spans,
        fromRebase);
  }

  /** Returns the nearest unindented line above {@code row}, as {@code git diff} does, or "". */
  public String findHeading(int row) {
    int endIndex = row < rowCount ? readRows(row, row + 1).getFirst().newNumber() - 1 : 0;
    for (int index = endIndex - 1; index >= Math.max(0, endIndex - MAX_HEADING_DISTANCE); index--) {
      ByteBuffer line = newText.getRawString(index);
      if (line.hasRemaining()
          && line.remaining() <= MAX_HEADING_LENGTH
          && Character.isLetter(line.get())) {
        return readLine(newText, index);
      }
    }
    return "";
  }

  /** Returns the index of the last edit that starts at or before {@code row}, or -1. */
  private int findEditIndex(int row) {
    int found = Arrays.binarySearch(editRows, row);
    return found >= 0 ? found : -found - 2;
  }

  private int findEndRow(int editIndex) {
    LineEdit edit = edits.get(editIndex);
    return editRows[editIndex] + edit.deletedCount() + edit.addedCount();
  }

  private Hunk addContext(int startRow, int endRow) {
    return new Hunk(
        Math.max(0, startRow - CONTEXT_LINE_COUNT),
        Math.min(rowCount, endRow + CONTEXT_LINE_COUNT));
  }

  private static List<String> readLines(RawText text, int start, int end) {
    return IntStream.range(start, end).mapToObj(index -> readLine(text, index)).toList();
  }

  private static String readLine(RawText text, int index) {
    String line = text.getString(index);
    return findTerminator(text, index) == Terminator.CRLF
        ? line.substring(0, line.length() - 1)
        : line;
  }

  private static Terminator findTerminator(RawText text, int index) {
    if (index == text.size() - 1 && text.isMissingNewlineAtEnd()) {
      return Terminator.NONE;
    }
    ByteBuffer line = text.getRawString(index);
    return line.hasRemaining() && line.get(line.limit() - 1) == '\r'
        ? Terminator.CRLF
        : Terminator.LF;
  }
}
