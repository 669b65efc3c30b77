package dev.legate.storage.pack;

import dev.legate.storage.ingest.TreeCursor;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.eclipse.jgit.lib.AnyObjectId;

/**
 * Compares each tree of a walk with the previous one at its path. A commit changes few entries, and
 * comparing an entry costs far less than finding its ID in a large pack.
 */
final class ChangedEntries {
  /** Twice the trees of one commit of Linux. */
  private static final int MAX_RETAINED_BYTES = 8 << 20;

  private static final int HEAP_BYTES_PER_TREE = 80;

  /** Receives an entry, whose {@code id} is overwritten after the call. */
  interface Visitor {
    void visit(AnyObjectId id, int type, int pathHash);
  }

  private final LongConsumer reserveHeap;
  private final Map<Integer, byte[]> treesByPathHash = new HashMap<>();
  private long retainedBytes;
  private long reservedBytes;

  ChangedEntries(LongConsumer reserveHeap) {
    this.reserveHeap = reserveHeap;
  }

  /** Skips only submodules, and entries of trees that were passed since {@link #clear}. */
  void visitEntries(byte[] tree, int pathHash, Visitor visitor) {
    var previous = new TreeCursor(replaceTree(pathHash, tree));
    boolean hasPrevious = previous.advance();
    for (var entry = new TreeCursor(tree); entry.advance(); ) {
      while (hasPrevious && !entry.hasSameEntry(previous) && previous.compareName(entry) <= 0) {
        hasPrevious = previous.advance();
      }
      if (hasPrevious && entry.hasSameEntry(previous)) {
        hasPrevious = previous.advance();
      } else if (!entry.isSubmodule()) {
        visitor.visit(entry.getId(), entry.getType(), entry.hashName(pathHash + 1));
      }
    }
  }

  void clear() {
    treesByPathHash.clear();
    retainedBytes = 0;
  }

  /** Returns the previous tree, or an empty one. */
  private byte[] replaceTree(int pathHash, byte[] tree) {
    if (retainedBytes > MAX_RETAINED_BYTES) {
      clear();
    }
    byte[] previous = treesByPathHash.put(pathHash, tree);
    retainedBytes += tree.length + (previous == null ? HEAP_BYTES_PER_TREE : -previous.length);
    if (retainedBytes > reservedBytes) {
      reserveHeap.accept(retainedBytes - reservedBytes);
      reservedBytes = retainedBytes;
    }
    return previous == null ? new byte[0] : previous;
  }
}
