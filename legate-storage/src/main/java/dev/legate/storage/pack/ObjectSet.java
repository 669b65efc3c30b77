package dev.legate.storage.pack;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/** A set of a project's objects in which a packed object takes one bit, until its reader closes. */
public final class ObjectSet {
  private static final int HEAP_BYTES_PER_UNPACKED_ID = 88;

  final PackSequence packs;
  final BitSet positions;
  final Set<ObjectId> unpackedIds = new LinkedHashSet<>();
  private final TieredObjectReader reader;
  private int reservedIdCount;

  ObjectSet(TieredObjectReader reader, PackSequence packs) {
    this.reader = reader;
    this.packs = packs;
    reader.reserveHeap(packs.countPositions() / Byte.SIZE);
    positions = new BitSet(packs.countPositions());
  }

  public boolean contains(AnyObjectId id) {
    return contains(id, packs.findPosition(id));
  }

  /** Returns whether {@code id} is new to this set. */
  @CanIgnoreReturnValue
  public boolean add(AnyObjectId id) {
    return add(id, packs.findPosition(id));
  }

  public void removeAll(ObjectSet other) {
    positions.andNot(other.positions);
    unpackedIds.removeAll(other.unpackedIds);
  }

  /** Returns a lazy view in the order of the packs, which is the fastest to read. */
  public Iterable<ObjectId> listIds() {
    Iterable<ObjectId> packedIds = () -> positions.stream().mapToObj(packs::getId).iterator();
    return Iterables.concat(packedIds, unpackedIds);
  }

  boolean contains(AnyObjectId id, int position) {
    return position < 0 ? unpackedIds.contains(id) : positions.get(position);
  }

  @CanIgnoreReturnValue
  boolean add(AnyObjectId id, int position) {
    if (contains(id, position)) {
      return false;
    }
    if (position >= 0) {
      positions.set(position);
      return true;
    }
    if (unpackedIds.size() == reservedIdCount) {
      reader.reserveHeap(HEAP_BYTES_PER_UNPACKED_ID);
      reservedIdCount++;
    }
    return unpackedIds.add(id.copy());
  }

  public void clear() {
    positions.clear();
    unpackedIds.clear();
  }
}
