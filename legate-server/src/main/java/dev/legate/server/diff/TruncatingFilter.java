package dev.legate.server.diff;

import dev.legate.storage.pack.ReaderMemory;
import org.eclipse.jgit.errors.StopWalkException;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/**
 * Passes as many entries of one walk as a diff can show, reserves for them, and counts the rest.
 */
final class TruncatingFilter extends TreeFilter {
  /** Enough for {@link DiffService#MAX_FILE_COUNT} renames of paths with 80 characters. */
  private static final long MAX_HEAP_BYTES = 40 << 20;

  private static final int MAX_ENTRY_COUNT = 200_000;

  private long heapBytes;
  private int entryCount;
  private int omittedFileCount;

  int getOmittedFileCount() {
    return omittedFileCount;
  }

  @Override
  public boolean include(TreeWalk walk) {
    if (++entryCount > MAX_ENTRY_COUNT) {
      omittedFileCount++;
      throw StopWalkException.INSTANCE;
    }
    if (walk.isSubtree()) {
      return true;
    }
    heapBytes += ReaderMemory.estimateHeapBytes(walk);
    if (heapBytes > MAX_HEAP_BYTES) {
      omittedFileCount++;
      return false;
    }
    ReaderMemory.getWorkingSet(walk.getObjectReader()).reserveTemporary(heapBytes);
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
