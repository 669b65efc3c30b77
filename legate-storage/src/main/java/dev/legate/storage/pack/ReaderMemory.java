package dev.legate.storage.pack;

import dev.legate.storage.admission.WorkingSet;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/** Reserves heap in code that has only one of JGit's readers, for the task that uses the reader. */
public final class ReaderMemory {
  /** A diff entry with its IDs, and what a caller derives from it. */
  private static final int HEAP_BYTES_PER_PATH = 400;

  private static final int PATH_COPY_COUNT = 3;

  private ReaderMemory() {}

  public static WorkingSet getWorkingSet(ObjectReader reader) {
    return reader instanceof TieredObjectReader stored
        ? stored.getWorkingSet()
        : WorkingSet.UNTRACKED;
  }

  /**
   * Returns a filter for one walk that passes the entries in which its trees differ, and reserves
   * for each. A few trees that repeat each other can hold billions of paths.
   */
  public static TreeFilter newChangeFilter() {
    return new TreeFilter() {
      private long heapBytes;

      @Override
      public boolean include(TreeWalk walk) throws IOException {
        if (!TreeFilter.ANY_DIFF.include(walk)) {
          return false;
        }
        heapBytes += estimateHeapBytes(walk);
        getWorkingSet(walk.getObjectReader()).reserveTemporary(heapBytes);
        return true;
      }

      @Override
      public boolean shouldBeRecursive() {
        return false;
      }

      @Override
      public TreeFilter clone() {
        return newChangeFilter();
      }
    };
  }

  /** Returns the heap for keeping the current entry of {@code walk}. */
  public static long estimateHeapBytes(TreeWalk walk) {
    return HEAP_BYTES_PER_PATH + (long) PATH_COPY_COUNT * walk.getPathLength();
  }
}
