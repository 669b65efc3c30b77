package dev.legate.storage.pack;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.RecordTable;
import dev.legate.storage.io.Spool;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.security.DigestOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.eclipse.jgit.lib.Constants;

/** A pack in the stored format that is built for another site, and never written to this disk. */
public record MemoryPack(StoredFile file, ByteString content) {
  /** Bounds an object's entry header, and its share of both indexes. */
  private static final int MAX_OVERHEAD_BYTES_PER_OBJECT = 64;

  /**
   * Bounds the pack's header and trailer, the index's fan-out table and trailer, and the footer.
   */
  private static final int MAX_OVERHEAD_BYTES = 2 << 10;

  /** Packs {@code objects}, which must not be deltas. Equal arguments give an equal pack. */
  public static MemoryPack build(ObjectSource source, Iterable<InlineObject> objects)
      throws IOException {
    Map<ByteString, InlineObject> objectsById = new LinkedHashMap<>();
    objects.forEach(object -> objectsById.putIfAbsent(object.getId(), object));
    int capacity =
        MAX_OVERHEAD_BYTES
            + objectsById.values().stream()
                .mapToInt(object -> object.getDeflated().size() + MAX_OVERHEAD_BYTES_PER_OBJECT)
                .sum();
    try (Spool pack = source.disk().newSpool(capacity, capacity);
        RecordTable entries = source.disk().newRecordTable(PackFiles.ENTRY_BYTES)) {
      var hashed = new DigestOutputStream(pack, Constants.newMessageDigest());
      hashed.write(PackFormat.encodePackHeader(objectsById.size()));
      for (InlineObject object : objectsById.values()) {
        int index = entries.appendRecords(1);
        entries.putId(index, 0, RawIds.decode(object.getId()));
        entries.putLong(index, PackFiles.OFFSET_FIELD, pack.size());
        var checked = new CheckedOutputStream(hashed, new CRC32());
        EntryHeader.writeWhole(object.getType(), object.getInflatedSize(), checked);
        object.getDeflated().writeTo(checked);
        entries.putInt(index, PackFiles.CRC_FIELD, (int) checked.getChecksum().getValue());
      }
      pack.write(hashed.getMessageDigest().digest());
      PackInfo info = PackFiles.complete(source, PackInfo.Kind.RECEIVED, pack, entries);
      return new MemoryPack(PackFiles.toStoredFile(info), pack.getBufferedContent());
    }
  }
}
