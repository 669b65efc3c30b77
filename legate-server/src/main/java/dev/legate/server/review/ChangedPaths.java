package dev.legate.server.review;

import dev.legate.server.diff.CommitRange;
import java.io.IOException;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.EmptyTreeIterator;
import org.eclipse.jgit.treewalk.TreeWalk;

/** Intersects the paths of several changes, without listing them or detecting renames. */
public final class ChangedPaths {
  private static final int MAX_SUBTREE_COUNT = 1000;

  private ChangedPaths() {}

  /**
   * Returns whether all {@code ranges} change one file, or more than {@link #MAX_SUBTREE_COUNT}
   * common directories.
   */
  public static boolean hasCommonPath(ObjectReader reader, CommitRange... ranges)
      throws IOException {
    try (RevWalk walk = new RevWalk(reader);
        TreeWalk trees = new TreeWalk(reader)) {
      for (CommitRange range : ranges) {
        ObjectId base = range.base();
        if (base == null) {
          trees.addTree(new EmptyTreeIterator());
        } else {
          trees.addTree(walk.parseTree(base));
        }
        trees.addTree(walk.parseTree(range.head()));
      }
      int subtreeCount = 0;
      while (trees.next()) {
        if (IntStream.range(0, ranges.length).anyMatch(index -> isUnchanged(trees, 2 * index))) {
          continue;
        }
        if (!trees.isSubtree() || ++subtreeCount > MAX_SUBTREE_COUNT) {
          return true;
        }
        trees.enterSubtree();
      }
      return false;
    }
  }

  private static boolean isUnchanged(TreeWalk trees, int baseIndex) {
    return trees.getRawMode(baseIndex) == trees.getRawMode(baseIndex + 1)
        && trees.getObjectId(baseIndex).equals(trees.getObjectId(baseIndex + 1));
  }
}
