package dev.legate.server.browse;

import java.time.Duration;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/**
 * Aborts a history search at a deadline. It is a tree filter because JGit evaluates a walk's tree
 * filter for every commit, but its revision filter only for the commits that match.
 */
final class DeadlineFilter extends TreeFilter {
  private final Duration timeout;
  private final long deadlineNanos;

  DeadlineFilter(Duration timeout) {
    this.timeout = timeout;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  void checkDeadline() {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new HistoryTimeoutException(timeout);
    }
  }

  @Override
  public boolean include(TreeWalk walk) {
    checkDeadline();
    return true;
  }

  @Override
  public boolean shouldBeRecursive() {
    return false;
  }

  @Override
  public TreeFilter clone() {
    return this;
  }
}
