package dev.legate.server.diff;

/**
 * Replaces the old lines {@code [oldStart, oldEnd)} with the new lines {@code [newStart, newEnd)}.
 * Indexes start at 0.
 *
 * @param fromRebase whether the edit came from the target branch and not from the review's author
 */
public record LineEdit(int oldStart, int oldEnd, int newStart, int newEnd, boolean fromRebase) {
  public int deletedCount() {
    return oldEnd - oldStart;
  }

  public int addedCount() {
    return newEnd - newStart;
  }

  LineEdit markFromRebase() {
    return new LineEdit(oldStart, oldEnd, newStart, newEnd, true);
  }
}
