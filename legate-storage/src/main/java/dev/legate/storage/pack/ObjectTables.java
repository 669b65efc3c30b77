package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.base.Strings;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.storage.proto.HotObject;
import dev.legate.storage.proto.ObjectManifest;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Reads a project's manifest, hot objects and tombstones, and defines their keys. */
public record ObjectTables(KeyValueReader reader, long projectId) {
  private static final byte MANIFEST = 0;
  private static final byte HOT_OBJECTS = 1;
  private static final byte TOMBSTONES = 2;
  private static final int ID_OFFSET = Long.BYTES + 1;

  public ObjectManifest getManifest() {
    byte[] value = reader.get(encodeManifestKey());
    return value == null
        ? ObjectManifest.getDefaultInstance()
        : parse(ObjectManifest.parser(), value);
  }

  public @Nullable HotObject findHotObject(AnyObjectId id) {
    byte[] value = reader.get(encodeHotKey(id));
    return value == null ? null : parse(HotObject.parser(), value);
  }

  public boolean hasTombstone(AnyObjectId id) {
    return reader.get(encodeTombstoneKey(id)) != null;
  }

  public List<ObjectId> listHotIds() {
    return listIds(HOT_OBJECTS, ObjectId.zeroId(), _ -> true);
  }

  List<ObjectId> listHotIds(AbbreviatedObjectId prefix) {
    ObjectId first =
        ObjectId.fromString(Strings.padEnd(prefix.name(), Constants.OBJECT_ID_STRING_LENGTH, '0'));
    return listIds(HOT_OBJECTS, first, id -> id.startsWith(prefix));
  }

  /**
   * Returns tables that read up to about {@code maxBytes} of the current hot objects from the heap.
   */
  public ObjectTables preloadHotObjects(long maxBytes) {
    var preloaded = new WriteBuffer(reader);
    var totalBytes = new AtomicLong();
    reader.scan(
        Table.encodeBound(projectId, HOT_OBJECTS),
        Table.encodeBound(projectId, HOT_OBJECTS + 1),
        ScanOrder.ASCENDING,
        (key, value) -> {
          preloaded.put(key, value);
          return totalBytes.addAndGet(key.length + value.length) < maxBytes;
        });
    return new ObjectTables(preloaded, projectId);
  }

  public List<ObjectId> listTombstones() {
    return listIds(TOMBSTONES, ObjectId.zeroId(), _ -> true);
  }

  public byte[] encodeManifestKey() {
    return Table.encodeBound(projectId, MANIFEST);
  }

  public byte[] encodeHotKey(AnyObjectId id) {
    return encodeKey(HOT_OBJECTS, id);
  }

  public byte[] encodeTombstoneKey(AnyObjectId id) {
    return encodeKey(TOMBSTONES, id);
  }

  private List<ObjectId> listIds(byte table, ObjectId first, Predicate<ObjectId> inRange) {
    List<ObjectId> ids = new ArrayList<>();
    reader.scan(
        encodeKey(table, first),
        Table.encodeBound(projectId, table + 1),
        ScanOrder.ASCENDING,
        (key, _) -> {
          ObjectId id = ObjectId.fromRaw(key, ID_OFFSET);
          return inRange.test(id) && ids.add(id);
        });
    return ids;
  }

  private byte[] encodeKey(byte table, AnyObjectId id) {
    ByteBuffer key =
        ByteBuffer.allocate(ID_OFFSET + OBJECT_ID_LENGTH).putLong(projectId).put(table);
    id.copyRawTo(key);
    return key.array();
  }

  private <T> T parse(Parser<T> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("Corrupt object table: projectId=" + projectId, e);
    }
  }
}
