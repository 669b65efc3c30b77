package dev.legate.server.diff;

import java.util.List;
import java.util.function.ToIntFunction;

/** A changed file with the positions of its edits. {@link DiffService#readText} loads the lines. */
public record FileDiff(FileChange change, Content content, List<LineEdit> edits) {
  /** Only {@link #TEXT} has edits. A submodule is one line of text that names its commit. */
  public enum Content {
    TEXT,
    BINARY,
    TOO_LARGE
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
