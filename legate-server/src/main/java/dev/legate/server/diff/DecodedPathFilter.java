package dev.legate.server.diff;

import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/** Selects files by their displayed paths. JGit's filters miss a path that is not valid UTF-8. */
final class DecodedPathFilter extends TreeFilter {
  private final NavigableSet<String> paths;

  DecodedPathFilter(Collection<String> paths) {
    this.paths = new TreeSet<>(paths);
  }

  @Override
  public boolean include(TreeWalk walk) {
    if (!walk.isSubtree()) {
      return paths.contains(walk.getPathString());
    }
    String prefix = walk.getPathString() + "/";
    String next = paths.ceiling(prefix);
    return next != null && next.startsWith(prefix);
  }

  @Override
  public boolean shouldBeRecursive() {
    return true;
  }

  @Override
  public TreeFilter clone() {
    return this;
  }
}
