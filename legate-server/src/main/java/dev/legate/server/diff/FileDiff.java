package dev.legate.server.diff;

import java.util.List;
import java.util.function.ToIntFunction;

/**
 * A changed file with the positions of its edits. {@link DiffService#readText} loads the lines.
 *
 * @param againstBase whether, in a diff between two revisions, the old side is the base of the new
 *     revision instead of the head of the old one
 */
public record FileDiff(
    FileChange change, Content content, List<LineEdit> edits, boolean againstBase) {
  /** Only {@link #TEXT} has edits. A submodule is one line of text that names its commit. */
  public enum Content {
    TEXT,
    BINARY,
    TOO_LARGE
  }

  FileDiff(FileChange change, Content content, List<LineEdit> edits) {
    this(change, content, edits, /* againstBase= */ false);
  }

  FileDiff markAgainstBase() {
    return new FileDiff(change, content, edits, /* againstBase= */ true);
  }

  /** Returns the new path, which for a deleted file is the path that it had. */
  public String path() {
    return change.newPath();
  }

  public int additions() {
    return sumAuthoredEdits(LineEdit::addedCount);
  }

  public int deletions() {
    return sumAuthoredEdits(LineEdit::deletedCount);
  }

  private int sumAuthoredEdits(ToIntFunction<LineEdit> lineCount) {
    int sum = 0;
    for (LineEdit edit : edits) {
      sum += edit.fromRebase() ? 0 : lineCount.applyAsInt(edit);
    }
    return sum;
  }
}
