package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.legate.storage.io.CorruptDataException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The header of one pack entry.
 *
 * @param type an object type, or one of the two delta types
 * @param inflatedSize the size of the entry's data, which for a delta is not the object's size
 * @param baseDistance for an offset delta, how many bytes before this entry its base starts
 * @param baseId the base of a reference delta
 */
public record EntryHeader(
    int type, long inflatedSize, long baseDistance, @Nullable ObjectId baseId) {
  static final int MAX_BYTES = 32;

  /** Supplies unsigned bytes, and throws at the end of its input. */
  public interface ByteInput {
    int readByte() throws IOException;
  }

  public static EntryHeader parse(ByteInput input) throws IOException {
    int next = input.readByte();
    int type = (next >> 4) & 7;
    long size = next & 0x0f;
    for (int shift = 4; (next & 0x80) != 0; shift += 7) {
      if (shift > 53) {
        throw new CorruptDataException("entry size exceeds 60 bits");
      }
      next = input.readByte();
      size |= (next & 0x7fL) << shift;
    }
    return switch (type) {
      case OBJ_COMMIT, OBJ_TREE, OBJ_BLOB, OBJ_TAG -> new EntryHeader(type, size, 0, null);
      case OBJ_OFS_DELTA -> new EntryHeader(type, size, parseDistance(input), null);
      case OBJ_REF_DELTA -> new EntryHeader(type, size, 0, parseId(input));
      default -> throw new CorruptDataException("unknown entry type=%d", type);
    };
  }

  /** Writes the header of an entry that is not a delta. */
  public static void writeWhole(int type, long size, OutputStream output) throws IOException {
    output.write(new EntryHeader(type, size, 0, null).encode());
  }

  byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTES);
    int next = (type << 4) | (int) (inflatedSize & 0x0f);
    for (long rest = inflatedSize >>> 4; rest != 0; rest >>>= 7) {
      bytes.put((byte) (next | 0x80));
      next = (int) (rest & 0x7f);
    }
    bytes.put((byte) next);
    if (baseId != null) {
      baseId.copyRawTo(bytes);
    } else if (type == OBJ_OFS_DELTA) {
      encodeDistance(baseDistance, 0, bytes);
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  public boolean isDelta() {
    return type == OBJ_OFS_DELTA || type == OBJ_REF_DELTA;
  }

  private static void encodeDistance(long distance, int continuationBit, ByteBuffer bytes) {
    if (distance > 0x7f) {
      encodeDistance((distance >>> 7) - 1, 0x80, bytes);
    }
    bytes.put((byte) (continuationBit | (distance & 0x7f)));
  }

  private static long parseDistance(ByteInput input) throws IOException {
    int next = input.readByte();
    long distance = next & 0x7f;
    while ((next & 0x80) != 0) {
      if (distance >= 1L << 48) {
        throw new CorruptDataException("delta base distance exceeds 55 bits");
      }
      next = input.readByte();
      distance = ((distance + 1) << 7) | (next & 0x7f);
    }
    if (distance == 0) {
      throw new CorruptDataException("a delta is its own base");
    }
    return distance;
  }

  private static ObjectId parseId(ByteInput input) throws IOException {
    byte[] raw = new byte[OBJECT_ID_LENGTH];
    for (int i = 0; i < raw.length; i++) {
      raw[i] = (byte) input.readByte();
    }
    return ObjectId.fromRaw(raw);
  }
}
