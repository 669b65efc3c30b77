package dev.legate.storage.pack;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.RecordTable;
import dev.legate.storage.io.Spool;
import dev.legate.storage.proto.PackInfo;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** The objects to copy into a new pack. An object in a stored pack costs one bit of memory. */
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

  /** Returns a self-contained pack of those of {@code ids} that are not pruned. */
  public static OutgoingPack ofUnpruned(TieredObjectReader reader, Iterable<ObjectId> ids)
      throws IOException {
    // A set uses only the indexes, whereas add() reads each entry, in random order here.
    var objects = new ObjectSet(reader, new PackSequence(reader.openPacks()));
    for (ObjectId id : ids) {
      if (reader.has(id)) {
        objects.add(id);
      }
    }
    var pack = new OutgoingPack(reader, _ -> false);
    pack.addAll(objects);
    return pack;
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

  /** Adds a set from the same reader. Call it before any other addition. */
  public void addAll(ObjectSet objects) {
    int start = 0;
    for (PackHandle pack : objects.packs.packs()) {
      int end = start + (int) pack.getObjectCount();
      BitSet ranks = objects.positions.get(start, end);
      if (!ranks.isEmpty()) {
        ranksByPack.put(pack, ranks);
      }
      start = end;
    }
    hotIds.addAll(objects.unpackedIds);
  }

  public int countObjects() {
    return hotIds.size() + ranksByPack.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /** Divides the objects, in their stored order, into packs of about {@code maxBytes}. */
  public List<OutgoingPack> splitBySize(long maxBytes) throws IOException {
    List<OutgoingPack> parts = new ArrayList<>(List.of(new OutgoingPack(reader, isThinBase)));
    long partBytes = 0;
    for (Map.Entry<PackHandle, BitSet> selection : ranksByPack.entrySet()) {
      PackHandle pack = selection.getKey();
      BitSet ranks = selection.getValue();
      for (int rank = ranks.nextSetBit(0); rank >= 0; rank = ranks.nextSetBit(rank + 1)) {
        if (partBytes >= maxBytes) {
          parts.add(new OutgoingPack(reader, isThinBase));
          partBytes = 0;
        }
        parts.getLast().getRanks(pack).set(rank);
        partBytes += pack.getOffset(rank + 1) - pack.getOffset(rank);
      }
    }
    parts.getLast().hotIds.addAll(hotIds);
    return parts;
  }

  /** Writes a Git pack, and does not flush. */
  public void writeTo(OutputStream output, boolean allowsOffsetDeltas) throws IOException {
    copyEntries(output, allowsOffsetDeltas, null);
  }

  /** Writes a durable stored pack, through the stream that {@code throttle} returns. */
  public PackInfo publish(PackInfo.Kind kind, UnaryOperator<OutputStream> throttle)
      throws IOException {
    ObjectSource source = reader.getSource();
    try (Spool file = source.disk().newFileSpool();
        RecordTable entries = source.disk().newRecordTable(PackFiles.ENTRY_BYTES)) {
      var output = new BufferedOutputStream(throttle.apply(file), 64 << 10);
      copyEntries(output, /* allowsOffsetDeltas= */ true, entries);
      output.flush();
      return PackFiles.publish(source, kind, file, entries);
    }
  }

  private void copyEntries(
      OutputStream output, boolean allowsOffsetDeltas, @Nullable RecordTable entries)
      throws IOException {
    PurgedIds purgedIds = reader.getPurgedIds();
    purgedIds.ids().stream().filter(this::contains).forEach(purgedIds::requireUnpurged);
    // Git rejects a pack whose deltas form a cycle, even if it has one of the objects.
    PackCopier copier =
        new PackCopier(
            reader,
            id -> isThinBase.test(id) && !contains(id),
            allowsOffsetDeltas,
            output,
            entries);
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
