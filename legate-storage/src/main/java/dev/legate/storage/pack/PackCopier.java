package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import com.google.common.io.CountingOutputStream;
import dev.legate.storage.io.PagedFile;
import dev.legate.storage.io.RecordTable;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Writes one Git pack by copying stored entries, in the order of their files. A delta whose base
 * the client will not have is sent whole.
 *
 * <p>Two packs can store the same objects as deltas of each other. To rule out a cycle, a delta is
 * kept only if its base is from the same pack, is already written, or is at the client.
 */
final class PackCopier {
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private final TieredObjectReader reader;
  private final @Nullable RecordTable entries;
  private final CRC32 entryCrc = new CRC32();
  private final boolean allowsOffsetDeltas;
  private final MessageDigest digest = Constants.newMessageDigest();
  private final CountingOutputStream output;
  private Predicate<ObjectId> isAvailableBase;
  private byte[] buffer = new byte[0];

  /** {@code entries}, if present, gets a record for each entry that {@link PackFiles} can index. */
  PackCopier(
      TieredObjectReader reader,
      Predicate<ObjectId> isAtClient,
      boolean allowsOffsetDeltas,
      OutputStream output,
      @Nullable RecordTable entries) {
    this.entries = entries;
    this.reader = reader;
    this.isAvailableBase = isAtClient;
    this.allowsOffsetDeltas = allowsOffsetDeltas;
    this.output =
        new CountingOutputStream(
            new DigestOutputStream(
                entries == null ? output : new CheckedOutputStream(output, entryCrc), digest));
  }

  void writeHeader(int objectCount) throws IOException {
    output.write(PackFormat.encodePackHeader(objectCount));
  }

  void copyEntries(PackHandle pack, BitSet ranks) throws IOException {
    isAvailableBase = isAvailableBase.or(id -> pack.isAmong(id, ranks));
    reader.reserveHeap(ranks.size() / Byte.SIZE);
    if (entries == null && allowsOffsetDeltas && ranks.cardinality() == pack.getObjectCount()) {
      pack.copyAllEntries(output, getBuffer(pack.info.getSize()));
      return;
    }
    reader.reserveHeap(PagedFile.estimateHeapBytes(pack.info.getSize(), ranks.cardinality()));
    try (var offsets = new OffsetMap(reader.getSource().disk())) {
      for (int rank = ranks.nextSetBit(0); rank >= 0; rank = ranks.nextSetBit(rank + 1)) {
        copyEntry(pack, rank, offsets);
      }
    }
  }

  private void copyEntry(PackHandle pack, int rank, OffsetMap offsets) throws IOException {
    StoredEntry entry = StoredEntry.read(pack, pack.getOffset(rank));
    long endOffset = pack.getOffset(rank + 1);
    long outputOffset = beginEntry();
    EntryHeader header = entry.header();
    if (header.type() == OBJ_OFS_DELTA) {
      long baseOffset = entry.offset() - header.baseDistance();
      long baseOutputOffset = allowsOffsetDeltas ? offsets.findOutputOffset(baseOffset) : -1;
      header =
          baseOutputOffset >= 0
              ? new EntryHeader(
                  OBJ_OFS_DELTA, header.inflatedSize(), outputOffset - baseOutputOffset, null)
              : new EntryHeader(OBJ_REF_DELTA, header.inflatedSize(), 0, pack.getIdAt(baseOffset));
    }
    offsets.addEntry(entry.offset(), endOffset, outputOffset);
    if (canReuse(header)) {
      output.write(header.encode());
      pack.copyEntryData(entry, rank, output, getBuffer(endOffset - entry.offset()));
    } else {
      reader.writeWholeEntry(pack.getIdAt(entry.offset()), output);
    }
    if (entries != null) {
      recordEntry(entries, pack.indexes.reverseIndex.findObjectByPosition(rank), outputOffset);
    }
  }

  /** Writes the base of each delta before it. Entries are read again, to keep memory bounded. */
  void copyHotObjects(Set<ObjectId> ids) throws IOException {
    Set<ObjectId> unvisited = new HashSet<>(ids);
    Set<ObjectId> written = new HashSet<>();
    isAvailableBase = ((Predicate<ObjectId>) written::contains).or(isAvailableBase);
    Deque<ObjectId> chain = new ArrayDeque<>();
    for (ObjectId id : ids) {
      if (unvisited.remove(id)) {
        chain.push(id);
      }
      while (!chain.isEmpty()) {
        StoredEntry entry = reader.locateStored(chain.element());
        ObjectId baseId = entry.header().baseId();
        if (baseId != null && unvisited.remove(baseId)) {
          chain.push(baseId);
        } else {
          long outputOffset = beginEntry();
          copyHotObject(chain.element(), entry);
          if (entries != null) {
            recordEntry(entries, chain.element(), outputOffset);
          }
          written.add(chain.pop());
        }
      }
    }
  }

  void writeTrailer() throws IOException {
    output.write(digest.digest());
  }

  private void copyHotObject(ObjectId id, StoredEntry entry) throws IOException {
    // A repack may have moved the object since it was selected.
    if (entry.pack() == null && canReuse(entry.header())) {
      output.write(entry.header().encode());
      output.write(entry.data().readBytes(0, (int) entry.data().size()));
    } else {
      reader.writeWholeEntry(id, output);
    }
  }

  /** Returns the offset of the entry that starts with the next byte. */
  private long beginEntry() {
    entryCrc.reset();
    return output.getCount();
  }

  private void recordEntry(RecordTable records, ObjectId id, long offset) throws IOException {
    int index = records.appendRecords(1);
    records.putId(index, 0, id);
    records.putLong(index, PackFiles.OFFSET_FIELD, offset);
    records.putInt(index, PackFiles.CRC_FIELD, (int) entryCrc.getValue());
  }

  private boolean canReuse(EntryHeader header) {
    ObjectId baseId = header.baseId();
    return baseId == null || isAvailableBase.test(baseId);
  }

  /** Most fetches are too small to pay for a full buffer. */
  private byte[] getBuffer(long byteCount) {
    if (buffer.length < Math.min(byteCount, MAX_BUFFER_BYTES)) {
      buffer = new byte[(int) Math.min(2 * byteCount, MAX_BUFFER_BYTES)];
    }
    return buffer;
  }
}
