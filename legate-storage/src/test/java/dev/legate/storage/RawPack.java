package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.pack.EntryHeader;
import dev.legate.storage.pack.PackFormat;
import dev.legate.storage.pack.RawIds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;

/** Encodes packs entry by entry, including those that no Git client would send. */
final class RawPack {
  private final ByteArrayOutputStream entries = new ByteArrayOutputStream();
  private int count;

  static ObjectId computeId(int type, byte[] content) {
    return new ObjectInserter.Formatter().idFor(type, content);
  }

  static byte[] encodeTree(String mode, String name, ObjectId id) {
    return Bytes.concat(
        (mode + " " + name + "\0").getBytes(UTF_8), RawIds.encode(id).toByteArray());
  }

  @CanIgnoreReturnValue
  ObjectId add(int type, byte[] content) throws IOException {
    addEntry(type, new byte[0], content);
    return computeId(type, content);
  }

  @CanIgnoreReturnValue
  ObjectId addBlobDelta(byte[] base, byte[] result) throws IOException {
    var delta = new ByteArrayOutputStream();
    new DeltaIndex(base).encode(delta, result);
    addEntry(
        OBJ_REF_DELTA, RawIds.encode(computeId(OBJ_BLOB, base)).toByteArray(), delta.toByteArray());
    return computeId(OBJ_BLOB, result);
  }

  byte[] toByteArray() {
    return withTrailer(Bytes.concat(PackFormat.encodePackHeader(count), entries.toByteArray()));
  }

  static byte[] withTrailer(byte[] body) {
    return Bytes.concat(body, Constants.newMessageDigest().digest(body));
  }

  private void addEntry(int type, byte[] baseId, byte[] data) throws IOException {
    EntryHeader.writeWhole(type, data.length, entries);
    entries.write(baseId);
    PackFormat.deflate(new ByteArrayInputStream(data), entries);
    count++;
  }
}
