package dev.legate.storage.fetch;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;

/**
 * Adds trees and blobs to a pack by comparing each tree with its earlier versions, so the cost
 * follows the size of the change instead of the project.
 */
final class TreeCollector {
  /** Makes the budget bound the number of objects as well. */
  private static final int OBJECT_OVERHEAD_BYTES = 512;

  private static final int HEAP_BYTES_PER_SET_ELEMENT = 80;

  /** The client has, or the pack will have, all that {@code bases} reach. */
  private record PendingTree(ObjectId id, List<? extends ObjectId> bases, int depth) {}

  private record Visit(ObjectId id, int depth) {}

  private final TieredObjectReader reader;
  private final ObjectFilter filter;
  private final OutgoingPack pack;

  /** Objects that the client is known to have. */
  private final Set<ObjectId> coveredIds = new HashSet<>();

  /** Used if the pack omits trees, or if a depth limit gives a tree other content at each depth. */
  private final Set<Visit> visits = new HashSet<>();

  private final Deque<PendingTree> pendingTrees = new ArrayDeque<>();
  private final boolean hasBudget;
  private long remainingBytes;

  /** Collecting stops once the inflated objects exceed {@code maxBytes}. */
  TreeCollector(TieredObjectReader reader, ObjectFilter filter, boolean isThin, long maxBytes) {
    this.reader = reader;
    this.filter = filter;
    pack = new OutgoingPack(reader, isThin ? coveredIds::contains : _ -> false);
    hasBudget = maxBytes != Long.MAX_VALUE;
    remainingBytes = maxBytes;
  }

  OutgoingPack getPack() {
    return pack;
  }

  boolean isOverBudget() {
    return remainingBytes < 0;
  }

  /** Excludes all that {@code tree} reaches, even if it appears under another path. */
  void excludeTree(ObjectId tree) throws IOException {
    if (!filter.allowsDepth(0)) {
      return;
    }
    Deque<ObjectId> trees = new ArrayDeque<>();
    if (markCovered(tree)) {
      trees.push(tree);
    }
    while (!trees.isEmpty()) {
      for (CanonicalTreeParser entry = openTree(trees.pop()); !entry.eof(); entry.next(1)) {
        ObjectId id = entry.getEntryObjectId();
        if (!isSubmodule(entry) && markCovered(id) && isTree(entry)) {
          trees.push(id);
        }
      }
    }
  }

  /** Adds a commit's tree. All {@code bases} must be at the client, or added by an earlier call. */
  void addRootTree(ObjectId tree, List<? extends ObjectId> bases) throws IOException {
    if (!bases.contains(tree)) {
      addTree(tree, bases, 0);
      addPendingTrees();
    }
  }

  /** Adds a tree that the client named, which no filter omits. */
  void addRequestedTree(ObjectId tree) throws IOException {
    addObject(tree);
    pendingTrees.push(new PendingTree(tree, List.of(), -1));
    addPendingTrees();
  }

  void addObject(ObjectId id) throws IOException {
    if (!isOverBudget() && pack.add(id) && hasBudget) {
      remainingBytes -=
          OBJECT_OVERHEAD_BYTES + reader.getObjectSize(id, TieredObjectReader.OBJ_ANY);
    }
  }

  private void addTree(ObjectId id, List<? extends ObjectId> bases, int depth) throws IOException {
    boolean isSent = filter.allowsType(OBJ_TREE);
    boolean isNew =
        (isSent && !filter.limitsDepth())
            ? !pack.contains(id)
            : addToSet(visits, new Visit(id, depth));
    if (isNew && filter.allowsDepth(depth) && !coveredIds.contains(id)) {
      if (isSent) {
        addObject(id);
      }
      addBases(bases);
      pendingTrees.push(new PendingTree(id, bases, depth));
    }
  }

  private void addPendingTrees() throws IOException {
    while (!pendingTrees.isEmpty() && !isOverBudget()) {
      PendingTree tree = pendingTrees.pop();
      if (filter.allowsDepth(tree.depth() + 1)) {
        addChangedEntries(tree);
      }
    }
  }

  private void addChangedEntries(PendingTree tree) throws IOException {
    List<CanonicalTreeParser> baseEntries = new ArrayList<>();
    for (ObjectId base : tree.bases()) {
      baseEntries.add(openTree(base));
    }
    for (CanonicalTreeParser entry = openTree(tree.id()); !entry.eof(); entry.next(1)) {
      if (!isSubmodule(entry)) {
        addEntryIfChanged(entry, baseEntries, tree.depth() + 1);
      }
    }
  }

  /** Advances each of {@code baseEntries} past the name of {@code entry}. */
  private void addEntryIfChanged(
      CanonicalTreeParser entry, List<CanonicalTreeParser> baseEntries, int depth)
      throws IOException {
    List<ObjectId> earlierVersions = new ArrayList<>();
    for (CanonicalTreeParser base : baseEntries) {
      int order = -1;
      while (!base.eof() && (order = base.pathCompare(entry)) < 0) {
        base.next(1);
      }
      if (order == 0 && !isSubmodule(base)) {
        if (base.idEqual(entry)) {
          base.next(1);
          return;
        }
        earlierVersions.add(base.getEntryObjectId());
      }
    }
    ObjectId id = entry.getEntryObjectId();
    if (isTree(entry)) {
      addTree(id, earlierVersions, depth);
    } else if (!coveredIds.contains(id) && passesBlobFilter(reader, filter, id)) {
      addObject(id);
      addBases(earlierVersions);
    }
  }

  /** A pushed object is most often stored as a delta of its earlier version. */
  private void addBases(List<? extends ObjectId> earlierVersions) {
    // A filter may have omitted them, or a part of their content.
    if (filter.allowsEverything()) {
      earlierVersions.stream().filter(id -> !pack.contains(id)).forEach(this::markCovered);
    }
  }

  @CanIgnoreReturnValue
  private boolean markCovered(ObjectId id) {
    return addToSet(coveredIds, id);
  }

  private <T> boolean addToSet(Set<T> set, T element) {
    boolean isNew = set.add(element);
    if (isNew) {
      reader.reserveHeap(HEAP_BYTES_PER_SET_ELEMENT);
    }
    return isNew;
  }

  static boolean passesBlobFilter(TieredObjectReader reader, ObjectFilter filter, ObjectId id)
      throws IOException {
    return filter.allowsType(OBJ_BLOB)
        && (!filter.limitsBlobSize()
            || reader.getObjectSize(id, OBJ_BLOB) < filter.blobSizeLimit());
  }

  private CanonicalTreeParser openTree(ObjectId id) throws IOException {
    return new CanonicalTreeParser(null, reader, id);
  }

  private static boolean isTree(CanonicalTreeParser entry) {
    return FileMode.TREE.equals(entry.getEntryRawMode());
  }

  private static boolean isSubmodule(CanonicalTreeParser entry) {
    return FileMode.GITLINK.equals(entry.getEntryRawMode());
  }
}
