package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import com.google.common.io.CountingOutputStream;
import dev.legate.storage.io.PagedFile;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Writes one Git pack by copying stored entries, in the order of their files. A delta whose base
 * the client will not have is sent whole.
 *
 * <p>Two packs can store the same objects as deltas of each other. To rule out a cycle, a delta is
 * kept only if its base is from the same pack, is already written, or is at the client.
 */
final class PackCopier {
  private static final int MAX_BUFFER_BYTES = 64 << 10;
  private static final int HEAP_BYTES_PER_RUN = 80;

  /** Adjacent entries that are all {@code shift} bytes later in the output than in their file. */
  private static final class Run {
    final long shift;
    long endOffset;

    Run(long shift) {
      this.shift = shift;
    }
  }

  private final TieredObjectReader reader;
  private final boolean allowsOffsetDeltas;
  private final MessageDigest digest = Constants.newMessageDigest();
  private final CountingOutputStream output;
  private Predicate<ObjectId> isAvailableBase;
  private byte[] buffer = new byte[0];

  PackCopier(
      TieredObjectReader reader,
      Predicate<ObjectId> isAtClient,
      boolean allowsOffsetDeltas,
      OutputStream output) {
    this.reader = reader;
    this.isAvailableBase = isAtClient;
    this.allowsOffsetDeltas = allowsOffsetDeltas;
    this.output = new CountingOutputStream(new DigestOutputStream(output, digest));
  }

  void writeHeader(int objectCount) throws IOException {
    output.write(PackFormat.encodePackHeader(objectCount));
  }

  void copyEntries(PackHandle pack, BitSet ranks) throws IOException {
    isAvailableBase = isAvailableBase.or(id -> pack.isAmong(id, ranks));
    reader.reserveHeap(ranks.size() / Byte.SIZE);
    if (allowsOffsetDeltas && ranks.cardinality() == pack.getObjectCount()) {
      pack.copyAllEntries(output, getBuffer(pack.info.getSize()));
      return;
    }
    reader.reserveHeap(PagedFile.estimateHeapBytes(pack.info.getSize(), ranks.cardinality()));
    NavigableMap<Long, Run> runsByOffset = new TreeMap<>();
    Run run = new Run(0);
    for (int rank = ranks.nextSetBit(0); rank >= 0; rank = ranks.nextSetBit(rank + 1)) {
      StoredEntry entry = StoredEntry.read(pack, pack.getOffset(rank));
      long shift = output.getCount() - entry.offset();
      if (entry.offset() != run.endOffset || shift != run.shift) {
        reader.reserveHeap(HEAP_BYTES_PER_RUN);
        run = new Run(shift);
        runsByOffset.put(entry.offset(), run);
      }
      run.endOffset = pack.getOffset(rank + 1);
      EntryHeader header = entry.header();
      if (header.type() == OBJ_OFS_DELTA) {
        long baseOffset = entry.offset() - header.baseDistance();
        Map.Entry<Long, Run> baseRun =
            allowsOffsetDeltas ? runsByOffset.floorEntry(baseOffset) : null;
        header =
            baseRun != null && baseOffset < baseRun.getValue().endOffset
                ? new EntryHeader(
                    OBJ_OFS_DELTA,
                    header.inflatedSize(),
                    header.baseDistance() + shift - baseRun.getValue().shift,
                    null)
                : new EntryHeader(
                    OBJ_REF_DELTA, header.inflatedSize(), 0, pack.getIdAt(baseOffset));
      }
      if (canReuse(header)) {
        output.write(header.encode());
        pack.copyEntryData(entry, rank, output, getBuffer(run.endOffset - entry.offset()));
      } else {
        reader.writeWholeEntry(pack.getIdAt(entry.offset()), output);
      }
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
          copyHotObject(chain.element(), entry);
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
