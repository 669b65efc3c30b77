package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.RandomAccessBytes;
import dev.legate.storage.proto.HotObject;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one object.
 *
 * @param pack null in the hot tier
 * @param offset where the entry starts in {@code pack}
 * @param dataOffset where the compressed bytes start in {@code data}
 */
public record StoredEntry(
    EntryHeader header,
    @Nullable Pack pack,
    long offset,
    RandomAccessBytes data,
    long dataOffset,
    Object cacheKey) {
  private static final int MAX_BUFFER_BYTES = 16 << 10;
  private static final int ZLIB_OVERHEAD_BYTES = 32;

  private record PackedKey(Object pack, long offset) {}

  private record HotKey(long projectId, ObjectId id) {}

  public static StoredEntry read(Pack pack, long offset) throws IOException {
    RandomAccessBytes data = pack.getData();
    if (offset < PackFormat.HEADER_BYTES || offset >= data.size()) {
      throw new CorruptDataException("entry offset=%d is outside its pack", offset);
    }
    byte[] bytes = new byte[EntryHeader.MAX_BYTES];
    data.readFully(offset, bytes, 0, (int) Math.min(bytes.length, data.size() - offset));
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    EntryHeader header = EntryHeader.parse(() -> buffer.get() & 0xff);
    return new StoredEntry(
        header,
        pack,
        offset,
        data,
        offset + buffer.position(),
        new PackedKey(pack.getCacheKey(), offset));
  }

  static StoredEntry fromHotObject(long projectId, AnyObjectId id, HotObject object) {
    EntryHeader header =
        object.getBaseId().isEmpty()
            ? new EntryHeader(object.getType(), object.getInflatedSize(), 0, null)
            : new EntryHeader(
                OBJ_REF_DELTA, object.getInflatedSize(), 0, RawIds.decode(object.getBaseId()));
    return new StoredEntry(
        header,
        null,
        0,
        RandomAccessBytes.wrap(object.getDeflated().toByteArray()),
        0,
        new HotKey(projectId, id.copy()));
  }

  /** Returns the entry's data. The stream is valid until the next use of {@code inflater}. */
  public InputStream inflate(Inflater inflater) {
    inflater.reset();
    int bufferSize = (int) Math.min(header.inflatedSize() + ZLIB_OVERHEAD_BYTES, MAX_BUFFER_BYTES);
    var inflated =
        new InflaterInputStream(data.openRange(dataOffset, data.size()), inflater, bufferSize);
    // Delta instructions are read byte by byte.
    return header.isDelta() ? new BufferedInputStream(inflated, bufferSize) : inflated;
  }
}
