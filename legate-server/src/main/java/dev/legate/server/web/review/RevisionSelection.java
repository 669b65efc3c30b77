package dev.legate.server.web.review;

import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.web.page.Form;

/** The two sides of a review's diff. A {@code from} of 0 is the base of revision {@code to}. */
public record RevisionSelection(int from, int to) {
  /** Reads the fields {@code from} and {@code to}; the default is the whole current revision. */
  static RevisionSelection parse(ReviewContext context, Form form) {
    return new RevisionSelection(
        form.getInt("from"),
        context.reviews().getRevision(context.review(), form.getInt("to")).getNumber());
  }

  public boolean startsAtBase() {
    return from == 0;
  }

  /** Returns the sides with which {@code diff}, the diff of this selection, shows one file. */
  RevisionSelection getFileSides(TreeDiff diff, String path) {
    return diff.findFile(path).filter(FileDiff::againstBase).isPresent()
        ? new RevisionSelection(0, to)
        : this;
  }

  String formatQuery() {
    return "from=" + from + "&to=" + to;
  }
}
