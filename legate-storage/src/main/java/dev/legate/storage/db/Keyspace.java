package dev.legate.storage.db;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The keys of one column family that start with the four bytes of {@code prefix}. */
public record Keyspace(Family family, int prefix) {
  /** Objects are kept apart because they are already compressed, and are deleted in bulk. */
  public enum Family {
    STATE,
    OBJECTS
  }

  /** Data about the node itself. */
  public static final Keyspace NODE = new Keyspace(Family.STATE, Integer.MAX_VALUE);

  byte[] encodeKey(byte[] key) {
    return ByteBuffer.allocate(Integer.BYTES + key.length).putInt(prefix).put(key).array();
  }

  static byte[] decodeKey(byte[] encoded) {
    return Arrays.copyOfRange(encoded, Integer.BYTES, encoded.length);
  }

  byte[] encodeStart() {
    return Ints.toByteArray(prefix);
  }

  byte[] encodeEnd() {
    return Ints.toByteArray(prefix + 1);
  }
}
