package dev.legate.storage.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.ObjectPayload;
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
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/**
 * A pack that is not part of the store. It may be thin, and has no trailer until it is published.
 */
public final class StagedPack implements Pack, AutoCloseable {
  /** Packs within all three limits travel inside the Raft entry and go to the hot tier. */
  private static final int MAX_INLINE_PACK_BYTES = 512 << 10;

  private static final int MAX_INLINE_OBJECT_COUNT = 2048;
  private static final long MAX_INLINE_INFLATED_BYTES = PackFormat.MAX_IN_MEMORY_BYTES;

  /** An inline pack is copied into its command, its Raft entry and the messages to followers. */
  private static final int INLINE_COPY_COUNT = 6;

  private static final int HEAP_BYTES_PER_OBJECT = 120;

  private final ObjectSource source;
  private final Reservation objectMemory;
  private final Reservation bufferMemory;
  private final Object cacheKey = new Object();
  private final Spool data;
  private final ObjectIdOwnerMap<StagedObject> objectsById = new ObjectIdOwnerMap<>();

  /** A delta follows its base, unless the base is also in the store. */
  private final List<StagedObject> objects = new ArrayList<>();

  private final Set<ObjectId> storedBases = new LinkedHashSet<>();
  private long inflatedBytes;

  public StagedPack(ObjectSource source) {
    this.source = source;
    objectMemory = source.getTask().newReservation();
    bufferMemory = source.getTask().newReservation();
    this.data = source.disk().newSpool(4 << 10, MAX_INLINE_PACK_BYTES);
  }

  @Override
  public long findOffset(AnyObjectId id) {
    StagedObject object = objectsById.get(id);
    return object == null ? -1 : object.getOffset();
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
    if (data.size() == 0) {
      data.write(PackFormat.encodePackHeader(0));
    }
    long offset = data.size();
    var output = new CheckedOutputStream(data, new CRC32());
    EntryHeader.writeWhole(type, size, output);
    PackFormat.deflate(content, output);
    var range =
        new StagedObject.EntryRange(offset, data.size(), (int) output.getChecksum().getValue());
    add(new StagedObject(id, type, size, range, null));
  }

  /** Copies the entry of an object that {@link #append} added. */
  public void copyEntry(ObjectId id, OutputStream output) throws IOException {
    StagedObject object = objectsById.get(id);
    data.openRange(object.getOffset(), object.endOffset).transferTo(output);
  }

  /** Adds the objects to {@code payload}: inline if they are few and small, otherwise as a file. */
  public void addTo(ObjectPayload.Builder payload) throws IOException {
    if (data.size() > MAX_INLINE_PACK_BYTES
        || objects.size() > MAX_INLINE_OBJECT_COUNT
        || inflatedBytes > MAX_INLINE_INFLATED_BYTES) {
      payload.addFiles(PackFiles.toStoredFile(publish()));
      return;
    }
    for (StagedObject object : objects) {
      StoredEntry entry = StoredEntry.read(this, object.getOffset());
      byte[] deflated =
          data.readBytes(entry.dataOffset(), (int) (object.endOffset - entry.dataOffset()));
      payload.addObjects(
          InlineObject.newBuilder()
              .setId(RawIds.encode(object))
              .setType(object.getType())
              .setInflatedSize(entry.header().inflatedSize())
              .setBaseId(object.baseId == null ? ByteString.EMPTY : RawIds.encode(object.baseId))
              .setDeflated(UnsafeByteOperations.unsafeWrap(deflated)));
    }
  }

  /** Appends the delta bases that a thin pack lacks, and stores the result as a durable file. */
  public PackInfo publish() throws IOException {
    try (ObjectReader store = source.newReader()) {
      for (ObjectId baseId : storedBases) {
        if (!objectsById.contains(baseId)) {
          ObjectLoader base = store.open(baseId);
          try (InputStream content = base.openStream()) {
            append(baseId, base.getType(), base.getSize(), content);
          }
        }
      }
    }
    data.overwrite(0, PackFormat.encodePackHeader(objects.size()));
    MessageDigest trailer = Constants.newMessageDigest();
    data.openRange(0, data.size())
        .transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), trailer));
    data.write(trailer.digest());
    return PackFiles.publish(source, data, objects);
  }

  @Override
  public void close() {
    objectMemory.close();
    bufferMemory.close();
    data.close();
  }

  /** Reserves for the bytes received so far. */
  void reserveBuffers() {
    bufferMemory.growTo(INLINE_COPY_COUNT * Math.min(data.size(), MAX_INLINE_PACK_BYTES));
  }

  Task getTask() {
    return source.getTask();
  }

  void add(StagedObject object) throws CorruptDataException {
    if (objectsById.contains(object)) {
      throw new CorruptDataException("object %s occurs twice", object.name());
    }
    objectMemory.add(HEAP_BYTES_PER_OBJECT);
    objectsById.add(object);
    objects.add(object);
    inflatedBytes += object.getFullSize();
  }

  @Nullable StagedObject find(AnyObjectId id) {
    return objectsById.get(id);
  }

  List<StagedObject> getObjects() {
    return objects;
  }

  /** Returns the mutable set of delta bases that were read from the store. */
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
