package dev.legate.server.diff;

import java.util.List;
import java.util.function.ToIntFunction;

/** A changed file with the positions of its edits. {@link DiffService#readText} loads the lines. */
public record FileDiff(FileChange change, Content content, List<LineEdit> edits, OldSide oldSide) {
  /** What the file is compared with. Only a diff between two revisions has several values. */
  public enum OldSide {
    /** The old commit, or the head of the old revision. */
    DEFAULT,
    /** The base of the new revision. */
    BASE,
    /** The base of the new revision, in a second entry after the file's {@link #DEFAULT} one. */
    BASE_SUPPLEMENT
  }

  /** Only {@link #TEXT} has edits. A submodule is one line of text that names its commit. */
  public enum Content {
    TEXT,
    BINARY,
    TOO_LARGE
  }

  FileDiff(FileChange change, Content content, List<LineEdit> edits) {
    this(change, content, edits, OldSide.DEFAULT);
  }

  FileDiff markAgainstBase() {
    return new FileDiff(change, content, edits, OldSide.BASE);
  }

  FileDiff markAsSupplement() {
    return new FileDiff(change, content, edits, OldSide.BASE_SUPPLEMENT);
  }

  public boolean againstBase() {
    return oldSide != OldSide.DEFAULT;
  }

  public boolean isSupplement() {
    return oldSide == OldSide.BASE_SUPPLEMENT;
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
