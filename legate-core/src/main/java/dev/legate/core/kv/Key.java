package dev.legate.core.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** An immutable tuple of strings and non-negative numbers whose encoding sorts like the tuple. */
public final class Key {
  public static final Key EMPTY = new Key(new byte[0], new int[] {0});

  private static final byte[] TERMINATOR = {0};

  private final byte[] encoded;

  /** The length of the encoding after each complete element, starting with none. */
  private final int[] elementEnds;

  /** Caches {@link #hashPrefix} of the whole key. Zero means not yet computed. */
  private int wholeKeyHash;

  private Key(byte[] encoded, int[] elementEnds) {
    this.encoded = encoded;
    this.elementEnds = elementEnds;
  }

  public static Key of(String text) {
    return EMPTY.add(text);
  }

  public static Key of(long number) {
    return EMPTY.add(number);
  }

  /** Returns a scan prefix that matches every key whose first string starts with {@code text}. */
  public static Key ofPrefix(String text) {
    return EMPTY.addPrefix(text);
  }

  /** Returns the elements of an encoded key that consists of strings. */
  public static List<String> decodeStrings(byte[] encoded) {
    return Splitter.on((char) TERMINATOR[0])
        .splitToList(new String(encoded, 0, encoded.length - 1, UTF_8));
  }

  public Key add(String text) {
    return endElement(Bytes.concat(encoded, encodeText(text), TERMINATOR));
  }

  public Key add(long number) {
    return endElement(Bytes.concat(encoded, Longs.toByteArray(number)));
  }

  /** Appends an unterminated string, for scans. */
  public Key addPrefix(String text) {
    return new Key(Bytes.concat(encoded, encodeText(text)), elementEnds);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && Arrays.equals(encoded, key.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  boolean isEmpty() {
    return encoded.length == 0;
  }

  byte[] getEncoded() {
    return encoded;
  }

  /** Returns whether the first {@code length} bytes end with a complete element or a slash. */
  boolean hasBoundaryAt(int length) {
    return Ints.contains(elementEnds, length) || encoded[length - 1] == '/';
  }

  /** Calls {@code action} with each length for which {@link #hasBoundaryAt} holds. */
  void forEachBoundary(IntConsumer action) {
    for (int length : elementEnds) {
      action.accept(length);
    }
    for (int index = 0; index < encoded.length; index++) {
      if (encoded[index] == '/') {
        action.accept(index + 1);
      }
    }
  }

  /** Hashes the first {@code length} bytes. Records store these hashes. */
  int hashPrefix(int length) {
    if (length < encoded.length) {
      return computeHash(length);
    }
    int hash = wholeKeyHash;
    if (hash == 0) {
      hash = computeHash(length);
      wholeKeyHash = hash;
    }
    return hash;
  }

  private int computeHash(int length) {
    return Hashing.murmur3_32_fixed().hashBytes(encoded, 0, length).asInt();
  }

  private Key endElement(byte[] extended) {
    return new Key(extended, Ints.concat(elementEnds, new int[] {extended.length}));
  }

  private static byte[] encodeText(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new RefusedException(Code.INVALID, "a name must not contain the NUL character");
    }
    return text.getBytes(UTF_8);
  }
}
