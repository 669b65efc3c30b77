package dev.legate.storage.ingest;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_BAD;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.admission.Task;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import dev.legate.storage.io.Spool;
import dev.legate.storage.pack.EntryHeader;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.Pack;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.pack.PackFormat;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.pack.StoredEntry;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.util.sha1.SHA1;
import org.jspecify.annotations.Nullable;

/**
 * A pack that is not part of the store. It may be thin, and has no trailer until it is published.
 */
public final class StagedPack implements Pack, AutoCloseable {
  /** Packs within all three limits travel inside the Raft entry and go to the hot tier. */
  private static final int MAX_INLINE_PACK_BYTES = 512 << 10;

  private static final int MAX_INLINE_OBJECT_COUNT = 2048;
  private static final long MAX_INLINE_INFLATED_BYTES = PackFormat.MAX_IN_MEMORY_BYTES;

  /** An inline pack is copied into its command and its Raft entry. */
  private static final int INLINE_COPY_COUNT = 3;

  private static final int HEAP_BYTES_PER_STORED_BASE = 88;

  private interface DeflatedContent {
    void writeTo(OutputStream output) throws IOException;
  }

  private final ObjectSource source;
  private final Reservation baseMemory;
  private final Reservation bufferMemory;
  private final Object cacheKey = new Object();
  private final Spool data;
  private final CollisionCheck collisionCheck = new CollisionCheck(SHA1.newInstance());

  /** A delta follows its base, unless the base is also in the store. */
  private final ObjectIdTable objects;

  private final Set<ObjectId> storedBases = new LinkedHashSet<>();

  /** The indexes in {@link #objects} of the blobs that are LFS pointers. */
  private final BitSet lfsPointerIndexes = new BitSet(0);

  private long inflatedBytes;
  private long largestBlobBytes;
  private ObjectId largestBlobId = ObjectId.zeroId();

  public StagedPack(ObjectSource source) {
    this.source = source;
    objects = new ObjectIdTable(source.disk(), StagedObject.RECORD_BYTES);
    baseMemory = source.getTask().newReservation();
    bufferMemory = source.getTask().newReservation();
    this.data = source.disk().newSpool(4 << 10, MAX_INLINE_PACK_BYTES);
  }

  @Override
  public long findOffset(AnyObjectId id) {
    int index = objects.findIndex(id);
    return index < 0 ? -1 : objects.records.getLong(index, PackFiles.OFFSET_FIELD);
  }

  @Override
  public Spool getData() {
    return data;
  }

  @Override
  public Object getCacheKey() {
    return cacheKey;
  }

  /** Appends a whole object. */
  public void append(ObjectId id, int type, long size, InputStream content) throws IOException {
    appendEntry(id, type, size, output -> PackFormat.deflate(content, output));
  }

  /** Appends an object that is not a delta, unless the pack has it. */
  public void append(InlineObject object) throws IOException {
    ObjectId id = RawIds.decode(object.getId());
    if (objects.findIndex(id) < 0) {
      appendEntry(id, object.getType(), object.getInflatedSize(), object.getDeflated()::writeTo);
    }
  }

  private void appendEntry(ObjectId id, int type, long size, DeflatedContent content)
      throws IOException {
    if (data.size() == 0) {
      data.write(PackFormat.encodePackHeader(0));
    }
    long offset = data.size();
    var output = new CheckedOutputStream(data, new CRC32());
    EntryHeader.writeWhole(type, size, output);
    content.writeTo(output);
    var range =
        new StagedObject.EntryRange(offset, data.size(), (int) output.getChecksum().getValue());
    add(new StagedObject(id, type, range, null), size);
  }

  /** Copies the entry of an object that {@link #append} added. */
  public void copyEntry(ObjectId id, OutputStream output) throws IOException {
    StagedObject.EntryRange range = requireNonNull(find(id)).range();
    data.openRange(range.offset(), range.endOffset()).transferTo(output);
  }

  /**
   * Adds the objects to {@code payload}: inline if they are few and small, otherwise as a file.
   *
   * @param fileListener gets that file while its objects are still checked for collisions
   */
  public void addTo(ObjectPayload.Builder payload, Consumer<StoredFile> fileListener)
      throws IOException {
    if (data.size() > MAX_INLINE_PACK_BYTES
        || objects.records.size() > MAX_INLINE_OBJECT_COUNT
        || inflatedBytes > MAX_INLINE_INFLATED_BYTES) {
      StoredFile file = PackFiles.toStoredFile(publishFile());
      fileListener.accept(file);
      payload.addFiles(file);
    } else {
      addInlineObjects(payload);
    }
    collisionCheck.awaitCompletion();
  }

  private void addInlineObjects(ObjectPayload.Builder payload) throws IOException {
    for (StagedObject object : getObjects()) {
      StoredEntry entry = StoredEntry.read(this, object.range().offset());
      byte[] deflated =
          data.readBytes(
              entry.dataOffset(), (int) (object.range().endOffset() - entry.dataOffset()));
      payload.addObjects(
          InlineObject.newBuilder()
              .setId(RawIds.encode(object.id()))
              .setType(object.type())
              .setInflatedSize(entry.header().inflatedSize())
              .setBaseId(
                  object.baseId() == null ? ByteString.EMPTY : RawIds.encode(object.baseId()))
              .setDeflated(UnsafeByteOperations.unsafeWrap(deflated)));
    }
  }

  /** Appends the delta bases that a thin pack lacks, and stores the result as a durable file. */
  public PackInfo publish() throws IOException {
    collisionCheck.awaitCompletion();
    return publishFile();
  }

  private PackInfo publishFile() throws IOException {
    try (ObjectReader store = source.newReader()) {
      for (ObjectId baseId : storedBases) {
        if (objects.findIndex(baseId) < 0) {
          ObjectLoader base = store.open(baseId);
          try (InputStream content = base.openStream()) {
            append(baseId, base.getType(), base.getSize(), content);
          }
        }
      }
    }
    data.overwrite(0, PackFormat.encodePackHeader(objects.records.size()));
    return PackFiles.publishWithTrailer(source, PackInfo.Kind.RECEIVED, data, objects.records);
  }

  @Override
  public void close() {
    collisionCheck.close();
    baseMemory.close();
    bufferMemory.close();
    objects.close();
    data.close();
  }

  /** Reserves for the bytes received so far. */
  void reserveBuffers() {
    bufferMemory.growTo(INLINE_COPY_COUNT * Math.min(data.size(), MAX_INLINE_PACK_BYTES));
  }

  CollisionCheck getCollisionCheck() {
    return collisionCheck;
  }

  Task getTask() {
    return source.getTask();
  }

  void add(StagedObject object, long size) throws IOException {
    if (objects.findIndex(object.id()) >= 0) {
      throw new CorruptDataException("object %s occurs twice", object.id().name());
    }
    object.writeRecord(objects.records, objects.addRecord(object.id()));
    inflatedBytes += size;
    if (object.type() == Constants.OBJ_BLOB && size > largestBlobBytes) {
      largestBlobBytes = size;
      largestBlobId = object.id();
    }
  }

  /** Examines the {@code content} of the blob {@code id}, which has been added. */
  void markIfLfsPointer(ObjectId id, byte[] content) {
    if (LfsPointer.parse(id, content).isPresent()) {
      lfsPointerIndexes.set(objects.findIndex(id));
    }
  }

  public boolean hasLfsPointers() {
    return !lfsPointerIndexes.isEmpty();
  }

  /** Returns the first LFS pointer that satisfies {@code condition}, and that the store lacks. */
  public Optional<LfsPointer> findNewLfsPointer(Predicate<LfsPointer> condition)
      throws IOException {
    try (ObjectReader store = source.newReader();
        ObjectReader reader = source.newReader(this)) {
      for (int index = lfsPointerIndexes.nextSetBit(0);
          index >= 0;
          index = lfsPointerIndexes.nextSetBit(index + 1)) {
        ObjectId id = objects.records.getId(index, 0);
        Optional<LfsPointer> pointer =
            LfsPointer.parse(id, reader.open(id).getCachedBytes()).filter(condition);
        if (pointer.isPresent() && !store.has(id)) {
          return pointer;
        }
      }
      return Optional.empty();
    }
  }

  public void checkBlobSizes(long maxBytes) {
    if (largestBlobBytes > maxBytes) {
      throw new RefusedException(
          Refusal.Code.INVALID,
          "a file of %d bytes exceeds the project's limit of %d; see git log --raw --find-object=%s"
              .formatted(largestBlobBytes, maxBytes, largestBlobId.name()));
    }
  }

  @Nullable StagedObject find(AnyObjectId id) {
    int index = objects.findIndex(id);
    return index < 0 ? null : StagedObject.readRecord(objects.records, index);
  }

  /** Returns the object's type, or {@code OBJ_BAD} if this pack lacks it. */
  int findType(AnyObjectId id) {
    int index = objects.findIndex(id);
    return index < 0 ? OBJ_BAD : StagedObject.readType(objects.records, index);
  }

  /** Returns a view of the objects that have been added so far. */
  Iterable<StagedObject> getObjects() {
    int count = objects.records.size();
    return () ->
        IntStream.range(0, count)
            .mapToObj(index -> StagedObject.readRecord(objects.records, index))
            .iterator();
  }

  void addStoredBase(ObjectId id) {
    baseMemory.add(HEAP_BYTES_PER_STORED_BASE);
    storedBases.add(id);
  }

  /** Returns the delta bases that were read from the store. */
  Set<ObjectId> getStoredBases() {
    return storedBases;
  }

  Disk getDisk() {
    return source.disk();
  }

  long getInflatedBytes() {
    return inflatedBytes;
  }
}
