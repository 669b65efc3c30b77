package dev.legate.storage.pack;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.InlineObject;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.proto.PackInfo;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Reads a small stored pack as inline objects, without inflating them. */
public final class PackEntries {
  private static final int COPY_BUFFER_BYTES = 64 << 10;

  private PackEntries() {}

  /** Returns the objects in the order of their entries, whose checksums it verifies. */
  public static List<InlineObject> readObjects(ObjectSource source, PackInfo info)
      throws IOException {
    List<InlineObject> objects = new ArrayList<>();
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    try (PackHandle pack = new PackHandle(info, source.loadPack(info))) {
      for (int rank = 0; rank < pack.getObjectCount(); rank++) {
        StoredEntry entry = StoredEntry.read(pack, pack.getOffset(rank));
        ByteString.Output deflated =
            ByteString.newOutput(
                Math.clamp(pack.getOffset(rank + 1) - entry.dataOffset(), 0, Integer.MAX_VALUE));
        pack.copyEntryData(entry, rank, deflated, buffer);
        ObjectId baseId = findBaseId(pack, entry);
        objects.add(
            InlineObject.newBuilder()
                .setId(RawIds.encode(pack.getIdAt(entry.offset())))
                .setType(readType(pack, entry))
                .setInflatedSize(entry.header().inflatedSize())
                .setBaseId(baseId == null ? ByteString.EMPTY : RawIds.encode(baseId))
                .setDeflated(deflated.toByteString())
                .build());
      }
    } catch (CorruptDataException | EOFException e) {
      throw source.reportCorruption(e);
    }
    return objects;
  }

  private static @Nullable ObjectId findBaseId(PackHandle pack, StoredEntry entry)
      throws IOException {
    long distance = entry.header().baseDistance();
    return distance > 0 ? pack.getIdAt(entry.offset() - distance) : entry.header().baseId();
  }

  /** A stored pack has the bases of all its deltas. */
  private static int readType(PackHandle pack, StoredEntry entry) throws IOException {
    StoredEntry current = entry;
    for (int depth = 0; depth < pack.getObjectCount(); depth++) {
      ObjectId baseId = findBaseId(pack, current);
      if (baseId == null) {
        return current.header().type();
      }
      current = StoredEntry.read(pack, pack.findOffset(baseId));
    }
    throw new CorruptDataException("the delta at offset=%d is part of a cycle", entry.offset());
  }
}
