package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.ingest.PackReceiver.ObjectListener;
import dev.legate.storage.ingest.StagedObject.EntryRange;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Spool;
import dev.legate.storage.pack.DeltaStream;
import dev.legate.storage.pack.PackFormat;
import dev.legate.storage.pack.StoredEntry;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.ObjectStream;

/** Finds the IDs of a pack's deltas, walking down from each base so that each is applied once. */
final class DeltaResolver {
  /** Bases beyond this total go to temporary files. */
  private static final long MAX_HEAP_BYTES = 2L * PackFormat.MAX_IN_MEMORY_BYTES;

  /** A few bytes of delta can describe terabytes, so the work is limited by the pack's size. */
  private static final long BASE_INFLATED_BYTES_LIMIT = 4L << 30;

  private static final long INFLATED_BYTES_PER_PACK_BYTE = 2000;

  /** A base with deltas that are yet to be applied to it. */
  private record Base(
      ObjectId id, int type, Spool content, int depth, Iterator<EntryRange> deltas) {}

  private final StagedPack pack;
  private final PendingDeltas pending;
  private final Inflater inflater;
  private final ObjectHasher hasher;
  private final ObjectListener listener;

  private final Deque<Base> bases = new ArrayDeque<>();
  private final Reservation reservation;
  private long baseBytes;

  DeltaResolver(
      StagedPack pack,
      PendingDeltas pending,
      Inflater inflater,
      ObjectHasher hasher,
      ObjectListener listener) {
    this.pack = pack;
    this.pending = pending;
    this.inflater = inflater;
    this.hasher = hasher;
    this.listener = listener;
    reservation = pack.getTask().newReservation();
  }

  void resolveAll(ObjectReader store) throws IOException {
    try (reservation) {
      for (StagedObject whole : pack.getObjects()) {
        Iterator<EntryRange> deltas = pending.takeDeltas(whole);
        if (deltas.hasNext()) {
          StoredEntry entry = StoredEntry.read(pack, whole.range().offset());
          resolveFrom(
              whole.id(),
              whole.type(),
              spool(entry.inflate(inflater), entry.header().inflatedSize()),
              deltas);
        }
      }
      for (Iterator<ObjectId> baseIds = pending.listBaseIds(); baseIds.hasNext(); ) {
        ObjectId baseId = baseIds.next();
        if (store.has(baseId)) {
          pack.addStoredBase(baseId);
          Iterator<EntryRange> deltas = pending.takeDeltas(baseId);
          try (ObjectStream base = store.open(baseId).openStream()) {
            resolveFrom(baseId, base.getType(), spoolStoredBase(baseId, base), deltas);
          }
        }
      }
    } finally {
      bases.forEach(base -> base.content().close());
    }
    pending.requireNoneLeft();
    if (pack.getStoredBases().stream().anyMatch(id -> pack.find(id) != null)) {
      requireBoundedChains();
    }
  }

  /** The caller reports a {@link CorruptDataException} as a defect of the received pack. */
  private Spool spoolStoredBase(ObjectId id, ObjectStream base) throws IOException {
    try {
      return spool(base, base.getSize());
    } catch (CorruptDataException e) {
      throw new IOException("this node's copy of the delta base " + id.name() + " is damaged", e);
    }
  }

  private void resolveFrom(ObjectId id, int type, Spool content, Iterator<EntryRange> deltas)
      throws IOException {
    push(new Base(id, type, content, 0, deltas));
    while (!bases.isEmpty()) {
      Base base = bases.getFirst();
      if (base.deltas().hasNext()) {
        Base result = applyDelta(base, base.deltas().next());
        // Releasing a base before its last result is used keeps a linear chain in constant memory.
        if (!base.deltas().hasNext()) {
          pop();
        }
        push(result);
      } else {
        pop();
      }
    }
  }

  private Base applyDelta(Base base, EntryRange range) throws IOException {
    requireDepth(base.depth() + 1);
    var result = new DeltaStream(base.content(), inflate(range.offset()));
    long size = result.getResultSize();
    PackReceiver.requireParsableSize(base.type(), size);
    long limit = BASE_INFLATED_BYTES_LIMIT + INFLATED_BYTES_PER_PACK_BYTE * pack.getData().size();
    if (size > limit - pack.getInflatedBytes()) {
      throw new RefusedException(
          Code.INVALID,
          "pack expands to more than %d bytes; push the history in several parts".formatted(limit));
    }
    Spool content = spool(result, size);
    try {
      var object = new StagedObject(identify(base.type(), content), base.type(), range, base.id());
      pack.add(object, size);
      if (base.type() == OBJ_BLOB && size <= LfsPointer.MAX_BYTES) {
        pack.markIfLfsPointer(object.id(), content.toByteArray());
      }
      return new Base(
          object.id(), base.type(), content, base.depth() + 1, pending.takeDeltas(object));
    } catch (IOException | RuntimeException e) {
      content.close();
      throw e;
    }
  }

  private ObjectId identify(int type, Spool content) throws IOException {
    hasher.begin(type, content.size());
    if (content.size() > PackFormat.MAX_IN_MEMORY_BYTES) {
      content.openRange(0, content.size()).transferTo(hasher);
      return hasher.finish();
    }
    byte[] bytes = content.toByteArray();
    hasher.write(bytes);
    ObjectId id = hasher.finish();
    if (type != OBJ_BLOB) {
      listener.onObject(id, type, bytes);
    }
    return id;
  }

  /**
   * A base that was read from the store turned out to be in the pack too. Readers will use the
   * pack's copy, which joins chains that were checked separately and can close a cycle.
   */
  private void requireBoundedChains() throws CorruptDataException {
    for (StagedObject object : pack.getObjects()) {
      int depth = 0;
      for (StagedObject link = object;
          link != null && link.baseId() != null;
          link = pack.find(link.baseId())) {
        requireDepth(++depth);
      }
    }
  }

  private static void requireDepth(int depth) throws CorruptDataException {
    if (depth > PackFormat.MAX_DELTA_DEPTH) {
      throw new CorruptDataException(
          "a delta chain is cyclic or longer than %d", PackFormat.MAX_DELTA_DEPTH);
    }
  }

  private InputStream inflate(long offset) throws IOException {
    return StoredEntry.read(pack, offset).inflate(inflater);
  }

  private Spool spool(InputStream content, long size) throws IOException {
    boolean inMemory = size <= PackFormat.MAX_IN_MEMORY_BYTES && baseBytes + size <= MAX_HEAP_BYTES;
    int heapBytes = inMemory ? (int) size : 0;
    pack.getTask().getWorkingSet().addObject(heapBytes);
    reservation.growTo(baseBytes);
    Spool spool = pack.getDisk().newSpool(size, heapBytes);
    try {
      spool.append(content, size);
      return spool;
    } catch (IOException | RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  private void push(Base base) {
    bases.push(base);
    baseBytes += base.content().countHeapBytes();
  }

  private void pop() {
    Spool content = bases.pop().content();
    baseBytes -= content.countHeapBytes();
    content.close();
  }
}
