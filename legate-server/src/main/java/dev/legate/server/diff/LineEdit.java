package dev.legate.server.diff;

import org.eclipse.jgit.diff.Edit;

/**
 * Replaces the old lines {@code [oldStart, oldEnd)} with the new lines {@code [newStart, newEnd)}.
 * Indexes start at 0.
 *
 * @param fromRebase whether the edit came from the target branch and not from the review's author
 */
public record LineEdit(int oldStart, int oldEnd, int newStart, int newEnd, boolean fromRebase) {
  static LineEdit from(Edit edit) {
    return new LineEdit(edit.getBeginA(), edit.getEndA(), edit.getBeginB(), edit.getEndB(), false);
  }

  public int deletedCount() {
    return oldEnd - oldStart;
  }

  public int addedCount() {
    return newEnd - newStart;
  }
}
