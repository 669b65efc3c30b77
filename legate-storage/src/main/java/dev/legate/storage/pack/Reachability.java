package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.collect.Sets;
import dev.legate.storage.ingest.Referents;
import dev.legate.storage.io.CorruptDataException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects that tips reach, in a few bits of heap for each object of the project. It walks
 * commits first, so that it reads no tree that a commit's bitmap covers.
 */
public final class Reachability {
  private static final int HEAP_BYTES_PER_ID = 64;

  /** An object to read. A commit and a root tree have the path hash 0. */
  private record Pending(ObjectId id, int pathHash) {}

  private final TieredObjectReader reader;
  private final PackSequence packs;
  private final @Nullable Bitmaps bitmaps;
  private final ObjectSet walkedBlobs;
  private final ObjectSet rootTrees;
  private final Deque<Pending> pending = new ArrayDeque<>();
  private final ChangedEntries changedEntries;
  private int reservedIdCount;
  private ObjectSet reached;
  private @Nullable ObjectSet excluded;

  Reachability(TieredObjectReader reader, PackSequence packs, @Nullable Bitmaps bitmaps) {
    this.reader = reader;
    this.packs = packs;
    this.bitmaps = bitmaps;
    changedEntries = new ChangedEntries(reader::reserveHeap);
    walkedBlobs = newSet();
    rootTrees = newSet();
    reached = rootTrees;
  }

  /** Returns a search that uses the project's bitmaps, and makes new ones due if they are old. */
  public static Reachability withBitmaps(TieredObjectReader reader) throws IOException {
    reader.getSource().bitmapListener().run();
    List<PackHandle> packs = reader.openPacks();
    Bitmaps bitmaps = reader.findBitmaps(packs);
    return new Reachability(
        reader,
        bitmaps == null ? new PackSequence(packs) : bitmaps.getPacks().appendMissing(packs),
        bitmaps);
  }

  /** Returns a search that reads every commit and tree, and so depends on no derived data. */
  public static Reachability withoutBitmaps(TieredObjectReader reader) throws IOException {
    return new Reachability(reader, new PackSequence(reader.openPacks()), null);
  }

  public boolean hasBitmaps() {
    return bitmaps != null;
  }

  public ObjectSet newSet() {
    return new ObjectSet(reader, packs);
  }

  /**
   * Adds what {@code tips} reach to {@code target}, and skips the tips that the project lacks.
   *
   * @param shallowCommits commits whose parents are not followed
   * @param known objects at which the walk stops, as it does at those of {@code target}. Bitmaps
   *     can still add some of them.
   */
  public void addReachable(
      Iterable<? extends ObjectId> tips,
      Set<? extends ObjectId> shallowCommits,
      @Nullable ObjectSet known,
      ObjectSet target)
      throws IOException {
    reached = target;
    excluded = known;
    rootTrees.clear();
    changedEntries.clear();
    Bitmaps usableBitmaps = shallowCommits.isEmpty() ? bitmaps : null;
    try {
      for (ObjectId tip : tips) {
        if (!target.contains(tip)) {
          addTip(tip, usableBitmaps);
        }
      }
      while (!pending.isEmpty()) {
        ObjectId commit = pending.removeFirst().id();
        List<ObjectId> referents = Referents.list(reader.openTransient(commit));
        rootTrees.add(referents.getFirst());
        for (ObjectId parent :
            shallowCommits.contains(commit)
                ? List.<ObjectId>of()
                : referents.subList(1, referents.size())) {
          addCommit(parent, usableBitmaps);
        }
      }
    } catch (CorruptDataException e) {
      throw reader.reportCorruption(e);
    }
    for (ObjectId tree : rootTrees.listIds()) {
      addTreeEntry(tree, OBJ_TREE, 0);
      while (!pending.isEmpty()) {
        Pending next = pending.removeLast();
        changedEntries.visitEntries(
            reader.openTransient(next.id()).getCachedBytes(), next.pathHash(), this::addTreeEntry);
      }
    }
  }

  /** Removes the blobs from a set that this search has filled, and returns them. */
  public ObjectSet extractBlobs(ObjectSet objects) throws IOException {
    ObjectSet blobs = newSet();
    if (bitmaps != null) {
      Bitmaps.addPositions(bitmaps.readBlobs(), blobs.positions);
    }
    blobs.positions.or(walkedBlobs.positions);
    blobs.positions.and(objects.positions);
    Sets.intersection(walkedBlobs.unpackedIds, objects.unpackedIds).forEach(blobs::add);
    objects.removeAll(blobs);
    return blobs;
  }

  BitSet getWalkedBlobs() {
    return walkedBlobs.positions;
  }

  private void addTip(ObjectId tip, @Nullable Bitmaps usableBitmaps) throws IOException {
    ObjectId id = tip;
    int type = reader.findType(id);
    while (type == OBJ_TAG) {
      reached.add(id);
      id = Referents.list(reader.openTransient(id)).getFirst();
      type = reader.findType(id);
    }
    switch (type) {
      case OBJ_COMMIT -> addCommit(id, usableBitmaps);
      case OBJ_TREE -> rootTrees.add(id);
      case OBJ_BLOB -> addTreeEntry(id, type, 0);
      default -> {}
    }
  }

  private void addCommit(ObjectId id, @Nullable Bitmaps usableBitmaps) throws IOException {
    if (!markReached(id, packs.findPosition(id))) {
      return;
    }
    if (usableBitmaps != null && usableBitmaps.hasBitmap(id)) {
      Bitmaps.addPositions(usableBitmaps.readBitmap(id), reached.positions);
    } else {
      addPending(id, 0);
    }
  }

  private void addTreeEntry(AnyObjectId id, int type, int pathHash) {
    int position = packs.findPosition(id);
    if (!markReached(id, position)) {
      return;
    }
    if (type == OBJ_TREE) {
      addPending(id, pathHash);
    } else {
      walkedBlobs.add(id, position);
    }
  }

  /** Returns whether the object is new. */
  private boolean markReached(AnyObjectId id, int position) {
    return (excluded == null || !excluded.contains(id, position)) && reached.add(id, position);
  }

  private void addPending(AnyObjectId id, int pathHash) {
    if (pending.size() == reservedIdCount) {
      reader.reserveHeap(HEAP_BYTES_PER_ID);
      reservedIdCount++;
    }
    pending.addLast(new Pending(id.copy(), pathHash));
  }
}
