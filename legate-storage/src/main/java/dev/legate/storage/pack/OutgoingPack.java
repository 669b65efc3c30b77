package dev.legate.storage.pack;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.googlecode.javaewah.EWAHCompressedBitmap;
import com.googlecode.javaewah.IntIterator;
import dev.legate.storage.io.CorruptDataException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.internal.storage.file.BitmapIndexImpl;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.BitmapIndex.BitmapBuilder;
import org.eclipse.jgit.lib.BitmapObject;
import org.eclipse.jgit.lib.ObjectId;

/** The objects that a fetch will send. An object in a stored pack costs one bit of memory. */
public final class OutgoingPack {
  private final TieredObjectReader reader;

  /** A rank is the index of an entry in the order of offsets, as in a bitmap index. */
  private final Map<PackHandle, BitSet> ranksByPack = new LinkedHashMap<>();

  private final Set<ObjectId> hotIds = new LinkedHashSet<>();
  private final Predicate<ObjectId> isThinBase;

  /** {@code isThinBase} accepts objects that the client has, which deltas may use as their base. */
  public OutgoingPack(TieredObjectReader reader, Predicate<ObjectId> isThinBase) {
    this.reader = reader;
    this.isThinBase = isThinBase;
  }

  public boolean contains(AnyObjectId id) {
    for (Map.Entry<PackHandle, BitSet> selection : ranksByPack.entrySet()) {
      if (selection.getKey().isAmong(id, selection.getValue())) {
        return true;
      }
    }
    return hotIds.contains(id);
  }

  /** Adds a stored object, and returns whether it is new to this pack. */
  @CanIgnoreReturnValue
  public boolean add(AnyObjectId id) throws IOException {
    if (contains(id)) {
      return false;
    }
    if (reader.locateStored(id).pack() instanceof PackHandle pack) {
      getRanks(pack).set(pack.findRank(id));
    } else {
      hotIds.add(id.copy());
    }
    return true;
  }

  /** Adds the objects of a bitmap from the reader's index. Call it before any other addition. */
  public void addAll(BitmapBuilder bitmap) throws IOException {
    PackHandle pack = reader.getBitmapPack();
    BitSet ranks = getRanks(pack);
    EWAHCompressedBitmap newerObjects = new EWAHCompressedBitmap();
    for (IntIterator positions = bitmap.retrieveCompressed().intIterator(); positions.hasNext(); ) {
      int position = positions.next();
      if (position < pack.getObjectCount()) {
        ranks.set(position);
      } else {
        newerObjects.set(position);
      }
    }
    for (BitmapObject object :
        new BitmapIndexImpl.CompressedBitmap(
            newerObjects, (BitmapIndexImpl) bitmap.getBitmapIndex())) {
      add(object.getObjectId());
    }
  }

  public int countObjects() {
    return hotIds.size() + ranksByPack.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /** Writes a Git pack, and does not flush. */
  public void writeTo(OutputStream output, boolean allowsOffsetDeltas) throws IOException {
    // Git rejects a pack whose deltas form a cycle, even if it has one of the objects.
    PackCopier copier =
        new PackCopier(
            reader, id -> isThinBase.test(id) && !contains(id), allowsOffsetDeltas, output);
    try {
      copier.writeHeader(countObjects());
      for (Map.Entry<PackHandle, BitSet> selection : ranksByPack.entrySet()) {
        copier.copyEntries(selection.getKey(), selection.getValue());
      }
      copier.copyHotObjects(hotIds);
      copier.writeTrailer();
    } catch (CorruptDataException e) {
      throw reader.reportCorruption(e);
    }
  }

  private BitSet getRanks(PackHandle pack) {
    return ranksByPack.computeIfAbsent(pack, _ -> new BitSet());
  }
}
